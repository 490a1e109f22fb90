// Where the flush thread runs. In a virtual machine, waking a halted core takes as long as a quick disk's write, and
// on a busy host far longer. A flush would pay for that three times: twice for the core that takes the disk's
// interrupts, and once for the flush thread's own.
//
// So the flush thread takes up its *pinned core* on the interrupts' core, and a second thread keeps that core awake while it
// sleeps in the sync. That thread goes first, and the flush thread follows only while no other program wants the core.
//
// When other programs keep every core busy, none halts. But the kernel then wakes the flush thread among the committers, where it
// waits out a rival's time slice after many a sync. So it *holds* the pinned core, alone (journal/tail-budgets.md), and takes
// precedence there if it may (journal/ordinary-machines.md).
//
// All of this only saves time.
#pragma once

#include "platform/file.h"
#include "shared/spinner.h"
#include "shared/worker.h"

namespace wharf {

// For one flush thread at a time.
class CorePin {
 public:
  explicit CorePin(const platform::File& log) : log_(log) {}

  void keep();    // before each quick flush
  void follow();  // before each slow flush, whose second thread is log/sync_companion.h's
  void hold();    // before each flush while the cores stay taken
  void leave() noexcept;

  // For a second thread. `visit` moves it to the pinned core, unless there is none worth trying.
  bool visit();
  void keep_awake_until(const std::function<bool()>& is_done);
  void end_visit() noexcept;

 private:
  void find_core();
  bool is_worth_trying();
  void take();
  void take_unless_owned();
  void unpin() noexcept;
  std::optional<platform::Nanos> keep_awake();

  const platform::File& log_;
  platform::Nanos ask_at_ = 0;
  bool is_taken_ = false;
  platform::Atomic<int> core_{};
  platform::Atomic<platform::Nanos> try_at_{};
  platform::Atomic<uint32_t> in_use_{};   // set by each flush, and cleared by the second thread
  platform::Atomic<uint32_t> is_free_{};  // the second thread has lately had the core without waiting for it
  SpinState spin_{};                      // of this core alone, so losing it stops no other spinner
  Worker companion_{log_.errors(), "flush.background", [this] { return keep_awake(); }};
};

}  // namespace wharf
