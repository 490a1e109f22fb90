// The histogram of whole commit waits, and the time in each phase, in shared memory.
#pragma once

#include "diag/activity.h"
#include "diag/sealed.h"

namespace wharf::diag {

// Six in each power of ten, from 10 microseconds to 100 seconds. One more bucket has the longer waits.
inline constexpr auto bucket_bounds = [] {
  constexpr std::array<Nanos, 6> tenths = {10, 15, 20, 30, 50, 70};
  std::array<Nanos, 7 * tenths.size() + 1> bounds{};
  for (size_t at = 0; at < bounds.size(); ++at)
    bounds[at] = at < tenths.size() ? tenths[at] * platform::microsecond : bounds[at - tenths.size()] * 10;
  return bounds;
}();

template <class Number>
struct WaitSums {
  std::array<Number, phase_names.size()>
      microseconds;  // in nanoseconds, a thousand waiters would wrap it in a year
  std::array<Number, bucket_bounds.size() + 1> counts;
};

class WaitState {
 public:
  // For `count` commits that each waited so long.
  void add(uint32_t slot, const PhaseTimes& times, uint64_t count, HostTime now);
  WaitSums<uint64_t> total() const;
  WaitSums<uint64_t> recent(HostTime now) const;

 private:
  struct alignas(128) Shard : WaitSums<Counter> {};
  // The totals before the first wait that ended in a period.
  struct Mark {
    uint64_t period;
    WaitSums<uint64_t> sums;
  };

  void mark(uint64_t period);

  Counter marked_period_;
  std::array<Sealed<Mark>, 2> marks_;
  std::array<Shard, 64> shards_;  // by slot, so that committers seldom share a cache line
};

// When the last flushes of a cluster's node ended. A committer there sleeps through its flush and its quorum alike, and
// learns here how to divide that time. Flushers may overlap or stop, which misplaces some time between the two.
class FlushTimes {
 public:
  void note(uint64_t durable, HostTime now);
  uint64_t time_since(uint64_t position, HostTime now) const;  // it became durable

 private:
  struct End {
    Counter durable, time;
  };
  Counter count_;
  std::array<End, 63> ends_;
};

}  // namespace wharf::diag
