// When a flush starts, and whether the load is heavy. These are pure functions of what log/traffic.h measures,
// and nothing's safety rests on them. journal/flush-cycle.md has the figures behind them.
#pragma once

#include <algorithm>

#include "platform/process.h"

namespace wharf {

// The measures lie in shared memory, which may have been overwritten and not yet found so. An absurd one counts
// as 0, so that nobody sleeps for it, and a count times a duration cannot overflow.
constexpr int64_t as_count(uint64_t measure) {
  return measure < uint64_t{1} << 20 ? static_cast<int64_t>(measure) : 0;
}
constexpr platform::Nanos as_duration(uint64_t measure) {
  return measure < uint64_t{1} << 40 ? static_cast<platform::Nanos>(measure) : 0;
}

// A waiter is *eager* if it came back soon after its last flush, as one does that has work queued.
struct Gathering {
  platform::Nanos flush = 0;    // how long one takes
  int64_t ready = 0;            // waiters whom a flush would serve now
  int64_t away = 0;             // of those whom the last one released, how many are not back
  int64_t coming = 0;           // of the eager ones among them, likewise
  platform::Nanos back_in = 0;  // until those should all be back
  platform::Nanos silence = 0;  // since the last came
};

// A delay costs each who is ready its length, and spares each who comes meanwhile the rest of a flush.
constexpr bool should_gather(const Gathering& now) {
  return now.coming > 0 && now.back_in > 0 &&
         now.coming * (now.flush - now.back_in) > now.ready * now.back_in;
}

// Once they are due, one who is slow or stopped is given up when the silence has cost as much as it would gain.
constexpr bool should_go_on_gathering(const Gathering& now) {
  if (now.coming > 0 && now.back_in > 0) return true;
  return now.away > 0 && now.silence * now.ready < now.flush;
}

// Heavy load is what a thread that stays awake is worth: flushes follow each other without a break, and each
// commit's share of that thread is small. `gap` is the mean time between waiters.
constexpr bool is_heavy(platform::Nanos gap, platform::Nanos flush, bool was_heavy) {
  constexpr platform::Nanos gap_max = 80 * platform::microsecond;
  const platform::Nanos eased = was_heavy ? gap * 3 / 4 : gap;
  return eased <= gap_max && 2 * eased <= flush;
}

// Some disks allow so many requests in each period, serve those at once, and then stall until the next. Flushes
// that are spaced evenly stay under that cap.
struct Burst {
  platform::Nanos length = 0;   // from the end of one stall to the end of the next
  platform::Nanos stalled = 0;  // of that
  int64_t flushes = 0;
};

constexpr bool is_stall(platform::Nanos took, platform::Nanos flush) {
  return took >= 10 * platform::millisecond && took >= 8 * flush;
}

// A disk that merely has a bad moment does not allow the same number of flushes each time.
constexpr bool looks_capped(const Burst& last, const Burst& before) {
  const auto alike = [](int64_t one, int64_t other) { return 4 * one <= 5 * other && 4 * other <= 5 * one; };
  return last.flushes >= 16 && 4 * last.stalled >= last.length && alike(last.flushes, before.flushes) &&
         alike(last.length, before.length);
}

// It leaves a share of the requests to checkpoints.
constexpr platform::Nanos spacing_under_cap(const Burst& burst) {
  return std::min(burst.length / burst.flushes * 5 / 4, 2 * platform::millisecond);
}

}  // namespace wharf
