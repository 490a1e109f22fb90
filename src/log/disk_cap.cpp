#include "log/disk_cap.h"

#include <algorithm>
#include <cstdlib>

#include "base/hooks.h"

namespace wharf {
namespace {

using platform::millisecond;
using platform::Nanos;

constexpr Nanos stall_min = 6 * millisecond;
constexpr Nanos stall_min_in_flushes = 4;
constexpr int64_t burst_flushes_min = 16;
constexpr int64_t tolerance = 16;  // a burst's length over its least stall, and over its most jitter
constexpr uint64_t bursts_to_believe = 2;
constexpr int64_t requests_per_two_flushes = 7;  // two writes and a sync each, and now and then the inode
constexpr Nanos spacing_max = 8 * millisecond;
constexpr Nanos spaced_flush_max = millisecond;
constexpr double spacing_lasts = 120 * platform::second;

}  // namespace

// The cap may have been lifted, so the spacing wears off. It does so slowly: if the cap is still there, it is then
// met by short stalls, and learnt afresh from those.
void DiskCap::note(const Flush& flush) {
  const uint64_t now = flush.ended_at;
  state_.burst_flushes.add();
  if (flush.silence >= std::max(stall_min, stall_min_in_flushes * flush.typical)) {
    // With a known limit, one stall is evidence enough.
    const Nanos cycle = std::max(end_burst(flush), flush.write_interval * requests_per_two_flushes / 2);
    const Nanos wanted = std::min(cycle * 4 / 3, spacing_max);  // leaves a quarter to checkpoints
    // Slow flushes are spaced already. It is other writes that reached the cap, and those soon pass.
    if (wanted > spacing() && flush.typical <= std::min(wanted / 2, spaced_flush_max)) {
      reached("flush.capped");
      state_.learnt_ns.set(wanted);
      state_.learnt_at.set(now);
    }
  }
  const double worn = std::min(static_cast<double>(now - state_.learnt_at.get()) / spacing_lasts, 1.0);
  const auto learnt = static_cast<double>(as_duration(state_.learnt_ns.get()));
  state_.spacing_ns.set(static_cast<uint64_t>(learnt * (1 - worn * worn)));
}

// A *burst* lasts from the end of one stall to the end of the next. A disk that merely has bad moments does not end
// them by the clock, so its bursts differ in length. Returns the time that a cap allows for each flush, or 0.
Nanos DiskCap::end_burst(const Flush& flush) {
  const uint64_t now = flush.ended_at;
  const Nanos length = as_duration(now - state_.stall_ended_at.get());
  const int64_t flushes = as_count(state_.burst_flushes.get());
  const bool is_alike = flushes >= burst_flushes_min && tolerance * flush.silence >= length &&
                        tolerance * std::abs(length - as_duration(state_.burst_ns.get())) <= length;
  state_.bursts_alike.set(is_alike ? state_.bursts_alike.get() + 1 : 0);
  state_.burst_ns.set(length);
  state_.burst_flushes.set(0);
  state_.stall_ended_at.set(now);
  return is_alike && state_.bursts_alike.get() >= bursts_to_believe ? length / flushes : 0;
}

}  // namespace wharf
