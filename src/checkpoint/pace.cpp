#include "checkpoint/pace.h"

#include <algorithm>
#include <cmath>

namespace wharf {
namespace {

using platform::millisecond;
using platform::Nanos;

constexpr double growth_per_sweep = 0.75;                // of a window
constexpr double sweep_age_max = 20 * platform::second;  // so that it ends though commits have stopped
// A sweep may go so much faster than its schedule, which gains it time for its dearer pages.
constexpr double speed_max = 1.5;
// It writes at most at the rate that would come to so many windows in all. That doubles each time that it falls
// behind by a share of its pages.
constexpr uint64_t windows_per_sweep = 2;
constexpr double lag_per_doubling = 0.2;
constexpr double late_lag = 0.25;

// In shares of the room. The log may get ahead by `allowance`, and by `earned` more over the sweep, before
// commits are delayed, and by `ramp` more before they are delayed in full. The room is half of the cap, which
// is then the next sweep's, so the two fit together. A sweep that has more all the same leaves less: if the log
// filled before anyone was delayed, each sweep's gain would go to whoever was quickest, and others starve.
constexpr double allowance = 0.25;
constexpr double earned = 0.5;
constexpr double ramp = 0.25;

constexpr double base_delay = 4 * millisecond;  // of a small commit, well up the ramp
constexpr double delay_max = 100 * millisecond;
constexpr double weight_unit_bytes = 4096;
constexpr double easy_patience = 100 * millisecond;
constexpr double urgent_patience = 4 * millisecond;

double ratio(uint64_t part, uint64_t whole) {
  return static_cast<double>(part) / static_cast<double>(whole);
}

bool may_write(const Load& load, double share_due) {
  const double haste = std::exp2(std::clamp((share_due - load.swept) / lag_per_doubling, 0.0, 64.0));
  const double rested = share_due - load.last_write.share_due;
  return load.swept <= speed_max * share_due &&
         rested * haste >= ratio(load.last_write.cost, windows_per_sweep * load.window);
}

}  // namespace

Pacing pace(const Load& load) {
  const bool sweeping = load.in_sweep > 0;
  const uint64_t span = sweeping ? load.in_sweep : load.window;
  const uint64_t ahead = load.backlog - std::min(load.backlog, span);
  const uint64_t room = std::min(load.cap / 2, load.cap - std::min(load.cap - 1, span));
  const double share_due = std::max(ratio(ahead, load.window) / growth_per_sweep,
                                    static_cast<double>(load.sweep_age) / sweep_age_max);
  const double excess = std::clamp((ratio(ahead, room) - allowance - earned * load.swept) / ramp, 0.0, 1.0);
  const bool urgent = load.awaited || load.backlog >= load.cap;
  const bool due = urgent || sweeping || load.backlog >= load.window;
  const double weight = 1 + static_cast<double>(load.record_bytes) / weight_unit_bytes;
  // It grows without bound towards the ramp's end, so that a disk of any speed finds its balance before that.
  const double delay = excess < 1 ? base_delay * weight * excess * excess / (1 - excess) : delay_max;
  const bool delays_commits = excess > 0;
  return {.due = due,
          .write = due && (urgent || delays_commits || may_write(load, share_due)),
          .share_due = share_due,
          .delay = static_cast<Nanos>(std::min(delay, delay_max)),
          .patience =
              static_cast<Nanos>(easy_patience - (easy_patience - urgent_patience) * (urgent ? 1 : excess))};
}

bool is_overloaded(const Pacing& pacing) {
  return static_cast<double>(pacing.delay) >= base_delay;
}

bool is_late(const Load& load, const Pacing& pacing) {
  return pacing.delay > 0 || pacing.share_due > load.swept + late_lag;
}

}  // namespace wharf
