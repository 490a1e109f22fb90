// How a process sleeps while another does work that it needs, such as a checkpoint. A crowd that polled would leave that one no core.
//
// A waiter sleeps on a bell, which whoever ends the work rings. But the worker may be paused or dead, and so may the ringer. So waiters also
// wake by themselves, to look and perhaps take over. Each tells how many they are by the wakings since its own last one, and sleeps the longer
// for that. Any number of them thus look about as often as a few would, and none has a duty whose death or pause would matter.
// To ask the kernel whether a holder is dead costs far more than a look, so in a crowd only a few of the looks do that.
#pragma once

#include "shared/bell.h"
#include "shared/deadline.h"

namespace wharf {

// For one wait, by one thread.
class Waiter {
 public:
  explicit Waiter(WaitState& state) : Waiter(state.bell, state.wakings) {}
  // For those who are woken one at a time, and so have bells of their own.
  Waiter(BellState& bell, Atomic<uint32_t>& wakings) : bell_(bell), wakings_(wakings) {}

  // Call it after each look. It returns at once if the bell has rung since the last call, or since the waiter was made.
  // With few others it sleeps for `nap` at most.
  void sleep(platform::Nanos nap, const Deadline& deadline) {
    bell_.wait(signal_, deadline.nap(std::max(nap, nap_in_company_)));
    signal_ = bell_.signal();
    const uint32_t wakings = wakings_.fetch_add(1) + 1;
    const uint32_t company = wakings - std::exchange(wakings_seen_, wakings);
    nap_in_company_ = company * time_between_looks;
    is_drawn_ = wakings % (company / probes_per_round + 1) == 0;
  }

  // Whether this look should ask the kernel about the holder. With few others each does. In a crowd each waiter still does so once a
  // second, since it may be the only one that can see the holder in /proc.
  bool is_probe_due() {
    const platform::Nanos now = platform::now();
    if (probed_at_ == 0) probed_at_ = now;
    if (!is_drawn_ && now - probed_at_ < platform::second) return false;
    probed_at_ = now;
    return true;
  }

  static void wake_all(WaitState& state) noexcept { Bell(state.bell).ring(); }

 private:
  static constexpr platform::Nanos time_between_looks = 100 * platform::microsecond;  // by all together
  static constexpr uint32_t probes_per_round = 8;  // in which each waiter looks once

  Bell bell_;
  Atomic<uint32_t>& wakings_;
  uint32_t signal_ = bell_.signal();
  uint32_t wakings_seen_ = wakings_.load();
  platform::Nanos nap_in_company_ = 0;
  platform::Nanos probed_at_ = 0;
  bool is_drawn_ = true;
};

}  // namespace wharf
