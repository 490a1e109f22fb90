// A process may have a limit on its own writes. While one of them is held back, so is every other process's sync
// of that file, and a takeover cannot help. So a handle with a limit *gives way*: as long as a freer one has lately
// been at work, it leaves the background work to that one, and flushes only after waiting for it to.
//
// The wait is what the limit charges for a flush anyway, so it does not lower the rate that the handle can keep up.
// journal/limited-writers.md has the other ways.
#pragma once

#include "shared/deadline.h"
#include "shared/region.h"

namespace wharf {

// One handle's. Thread-safe.
class IoLimit {
 public:
  static constexpr uint64_t freest_lasts = 5 * platform::second;  // after it has last told of itself

  IoLimit(const Region& region, const platform::File& log) : region_(region), log_(log) {}

  bool gives_way() const noexcept;
  // Before a write that any handle could make. It returns at once unless this one gives way.
  template <class Done>
  void await_others(Done done, const Deadline& deadline) const {
    if (gives_way()) wait(done, deadline);
  }

 private:
  void wait(const std::function<bool()>& done, const Deadline& deadline) const;
  void compare(uint64_t interval) const;

  const Region& region_;
  const platform::File& log_;
  mutable Atomic<uint64_t> looked_at_{};
  mutable Counter interval_{};  // nanoseconds that a limit charges for one small write
};

}  // namespace wharf
