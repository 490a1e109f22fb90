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
constexpr Nanos spacing_max = 8 * millisecond;
constexpr Nanos spaced_flush_max = millisecond;
constexpr double spacing_lasts = 120 * platform::second;

}  // namespace

// The cap may have been lifted, so the spacing wears off. It does so slowly: if the cap is still there, it is then
// met by short stalls, and learnt afresh from those.
void DiskCap::note_flush(uint64_t now, Nanos silence, Nanos typical_flush) {
  state_.burst_flushes.add();
  if (silence >= std::max(stall_min, stall_min_in_flushes * typical_flush))
    note_stall(now, silence, typical_flush);
  const double worn = std::min(static_cast<double>(now - state_.learnt_at.get()) / spacing_lasts, 1.0);
  const auto learnt = static_cast<double>(as_duration(state_.learnt_ns.get()));
  state_.spacing_ns.set(static_cast<uint64_t>(learnt * (1 - worn * worn)));
}

// A *burst* lasts from the end of one stall to the end of the next. A disk that merely has bad moments does not end
// them by the clock, so its bursts differ in length.
void DiskCap::note_stall(uint64_t now, Nanos stalled, Nanos typical_flush) {
  const Nanos length = as_duration(now - state_.stall_ended_at.get());
  const int64_t flushes = as_count(state_.burst_flushes.get());
  const bool is_alike = flushes >= burst_flushes_min && tolerance * stalled >= length &&
                        tolerance * std::abs(length - as_duration(state_.burst_ns.get())) <= length;
  state_.bursts_alike.set(is_alike ? state_.bursts_alike.get() + 1 : 0);
  state_.burst_ns.set(length);
  state_.burst_flushes.set(0);
  state_.stall_ended_at.set(now);
  if (state_.bursts_alike.get() < bursts_to_believe || !is_alike) return;
  // That leaves a quarter of the requests to checkpoints.
  const Nanos spacing = std::min(length / flushes * 4 / 3, spacing_max);
  // Slow flushes are spaced already. It is other writes that reached the cap, and those soon pass.
  if (typical_flush > std::min(spacing / 2, spaced_flush_max)) return;
  reached("flush.capped");
  state_.learnt_ns.set(spacing);
  state_.learnt_at.set(now);
}

}  // namespace wharf
