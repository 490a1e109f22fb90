// How a process sleeps while another does work that it needs, such as a checkpoint. A crowd that polled would leave that one no core.
//
// A waiter sleeps on a bell, which whoever ends the work rings. But the worker may be paused or dead, and so may the ringer. So waiters also
// wake by themselves, to look and perhaps take over. Each tells how many they are by the wakings since its own last one, and sleeps the longer
// for that. Any number of them thus look about as often as a few would, and none has a duty whose death or pause would matter.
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
    nap_in_company_ = (wakings - std::exchange(wakings_seen_, wakings)) * time_between_looks;
  }

  static void wake_all(WaitState& state) noexcept { Bell(state.bell).ring(); }

 private:
  static constexpr platform::Nanos time_between_looks = 100 * platform::microsecond;  // by all together

  Bell bell_;
  Atomic<uint32_t>& wakings_;
  uint32_t signal_ = bell_.signal();
  uint32_t wakings_seen_ = wakings_.load();
  platform::Nanos nap_in_company_ = 0;
};

}  // namespace wharf
