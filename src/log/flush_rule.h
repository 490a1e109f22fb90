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

// A waiter is *eager* if it came back soon after its last flush, as one does that has work queued. It is *prompt* if the flush
// was slow, and it began its next transaction within this time of going on.
inline constexpr platform::Nanos prompt_max = 20 * platform::microsecond;

struct Gathering {
  platform::Nanos flush = 0;           // how long one takes
  int64_t ready = 0;                   // waiters whom a flush would serve now
  int64_t away = 0;                    // of those whom the last one released, how many are not back
  int64_t coming = 0;                  // of the eager ones among them, likewise
  platform::Nanos back_in = 0;         // until those should all be back
  platform::Nanos silence = 0;         // since the last came
  uint64_t idle = 0;                   // nanoseconds since that flush ended
  bool are_prompt = false;             // the eager ones of the last flush
  int64_t asleep = 0;                  // of those who are away, how many have yet to go on
  int64_t working = 0;                 // and how many of them are prompt
  platform::Nanos since_resuming = 0;  // since the last went on
};

constexpr bool are_mostly_prompt(uint64_t eager, uint64_t prompt) {
  return prompt > 0 && 4 * prompt >= 3 * eager;
}

// Then nobody need guess whether more will come: one who has gone on and not begun has nothing queued.
constexpr bool knows_stragglers(const Gathering& now) {
  return now.are_prompt && 4 * (now.asleep + now.working) <= now.ready;
}

constexpr bool is_expecting(const Gathering& now) {
  return now.away > 0 && now.idle < static_cast<uint64_t>(now.flush);
}

// A delay costs each who is ready its length, and spares each who comes meanwhile the rest of a flush.
constexpr bool should_gather(const Gathering& now) {
  return now.coming > 0 && now.back_in > 0 &&
         now.coming * (now.flush - now.back_in) > now.ready * now.back_in;
}

// Once they are due, one who is slow or stopped is given up when the silence has cost as much as it would gain.
// One who is known to be working is worth more patience, and one who has no core less (journal/last-to-come.md).
constexpr bool should_go_on_gathering(const Gathering& now) {
  if (knows_stragglers(now)) {
    if (now.away > 0 && now.since_resuming < prompt_max) return true;
    const platform::Nanos cost = std::min(now.silence, now.since_resuming) * now.ready;
    return now.working > 0 ? cost < 2 * now.flush : now.asleep > 0 && 2 * cost < now.flush;
  }
  if (now.coming > 0 && now.back_in > 0) return true;
  return now.away > 0 && now.silence * now.ready < now.flush;
}

// When there is much to write, and just time to do so before the last ones come.
constexpr bool should_rehearse(const Gathering& now) {
  if (now.ready < 16 || now.away == 0) return false;
  if (now.are_prompt) return now.asleep + now.working <= 8;
  return now.coming <= 5 || now.back_in <= 30 * platform::microsecond;
}

// Heavy load is what a thread that stays awake is worth: flushes follow each other without a break, and each
// commit's share of that thread is small. `gap` is the mean time between waiters.
constexpr bool is_heavy(platform::Nanos gap, platform::Nanos flush, bool was_heavy) {
  constexpr platform::Nanos gap_max = 80 * platform::microsecond;
  const platform::Nanos eased = was_heavy ? gap * 3 / 4 : gap;
  return eased <= gap_max && 2 * eased <= flush;
}

// So is a load of a few writers who commit without a pause, and so go only as fast as the flushes. A lone one never shares a
// flush, and gains nothing.
constexpr bool is_heavy_for_the_eager(platform::Nanos gap, platform::Nanos flush) {
  return gap <= flush && flush <= 300 * platform::microsecond;
}

// Each flush takes processor time from the committers. And a thread that works for less than its share of a core gets it back
// as soon as it wakes. A few writers would be held back by a long spacing, since each has one commit in a flush.
constexpr platform::Nanos thrifty_spacing(int64_t writers, bool has_few_cores) {
  return std::min<int64_t>(has_few_cores ? 700 : 400, writers * 15) * platform::microsecond;
}

// If nearly all whom a flush served had more work queued, then so will they now, and a pause only lengthens that.
constexpr bool is_backlogged(uint64_t waiters, uint64_t eager) {
  return 8 * eager >= 7 * waiters;
}

}  // namespace wharf
