// The clocks that date the log's records.
#pragma once

#include <cstdint>

namespace wharf {

// Milliseconds since 1970, by the writer's clock. It falls if that is set back.
using RecordTime = uint64_t;
inline constexpr RecordTime record_time_max = (uint64_t{1} << 48) - 1;
RecordTime record_time_now();

// A smaller change counts as no step of the clock, since each reading is rounded and takes time.
inline constexpr RecordTime clock_step_min = 20;

// A clock that nobody can set. It compares only with others of the same boot.
struct Uptime {
  uint64_t boot = 0;  // 0 if it was not recorded, as by releases before 0.8
  uint64_t milliseconds = 0;

  bool operator==(const Uptime&) const = default;
};

// One look at both of a host's clocks.
struct ClockReading {
  RecordTime time = 0;
  Uptime uptime{};

  // The date at which the boot began, by this reading. It changes only when the clock is set.
  int64_t setting() const { return static_cast<int64_t>(time - uptime.milliseconds); }
};

uint64_t identify_boot();  // never 0. It is slow, and random if the kernel does not tell
ClockReading read_clock(uint64_t boot);
// It reads each clock only once, so a pause between the two can pass for a step.
ClockReading glance_at_clock(uint64_t boot);

}  // namespace wharf
