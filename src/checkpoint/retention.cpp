#include "checkpoint/retention.h"

#include <algorithm>

#include "base/hooks.h"
#include "wharf/options.h"

namespace wharf {
namespace {

// The purge mark is the least that the versions have taken since the last purge began.
constexpr uint64_t purging_expired = UINT64_MAX;  // instead, during a purge for which snapshots have expired
// Shares of the cap.
constexpr uint64_t margin_share = 8;        // for what is added before a purge has freed anything
constexpr uint64_t kept_growth_share = 16;  // between purges, which are dear

void begin_purge(Root& root) {
  root.purging = root.cursor == 0 ? 1 : 2;
}

// A snapshot is taken to cost as much as the log between it and the next, and at most the whole database.
LogPosition last_to_expire(const Log& log, const Root& root, std::span<const LogPosition> snapshots,
                           double share) {
  const Grid grid = grid_of(log.region());
  const uint64_t all_pages = grid.offset_of_block(uint64_t{root.used_groups} * grid.group_pages);
  const auto cost = [&](size_t index) {
    const LogPosition next = index + 1 < snapshots.size() ? snapshots[index + 1] : root.target;
    return static_cast<double>(std::min(log.distance(snapshots[index], next), all_pages));
  };
  double excess = 0;
  for (size_t index = 0; index < snapshots.size(); ++index) excess += cost(index) * share;
  size_t last = 0;
  while ((excess -= cost(last)) > 0 && last + 1 < snapshots.size()) ++last;
  return snapshots[last];
}

}  // namespace

uint64_t retention_cap(const Region& region, std::span<const OpenSnapshot> snapshots) {
  uint64_t cap = 0;
  bool follows_others = false;
  for (const OpenSnapshot& snapshot : snapshots) {
    const uint64_t own = snapshot.slot ? region->slots[*snapshot.slot].retained_bytes_max.get() : 0;
    cap = std::max(cap, own);
    follows_others |= own == 0;
  }
  for (uint32_t index = 0; follows_others && index < region.slot_count(); ++index) {
    const Slot& slot = region->slots[index];
    if (const uint64_t limit = slot.retained_bytes_max.get(); limit > cap && region.alive(slot.owner.load()))
      cap = limit;
  }
  return cap != 0 ? cap : Options().retained_bytes_max;
}

bool expire_snapshots(const Log& log, Root& root, uint64_t& purge_mark, const Snapshots& snapshots,
                      uint64_t kept_bytes, uint64_t step_bytes, uint64_t cap) {
  if (root.purging == 0) purge_mark = std::min(purge_mark, kept_bytes);
  if (snapshots.positions().empty() || kept_bytes <= cap - cap / margin_share) return false;

  const uint64_t after_step = kept_bytes + std::min(step_bytes, log.distance(root.horizon, root.target));
  const bool can_wait = kept_bytes <= cap && after_step - cap / margin_share <= cap;
  if (root.purging == 0 && can_wait && kept_bytes - purge_mark > cap / kept_growth_share) {
    reached("sweep.purges_first");
    begin_purge(root);
    purge_mark = kept_bytes;
  }
  if (root.purging != 0 && kept_bytes - std::min(kept_bytes, step_bytes) > cap) {
    reached("sweep.all_snapshots_expired");
    root.expired_below = root.target;
    return true;
  }
  if (after_step <= cap || (root.purging != 0 && (can_wait || purge_mark == purging_expired))) return false;
  reached("sweep.snapshot_expired");
  const double share = 1 - static_cast<double>(cap) / 2 / static_cast<double>(kept_bytes);
  root.expired_below = last_to_expire(log, root, snapshots.positions(), share) + 1;
  begin_purge(root);
  purge_mark = purging_expired;
  return true;
}

}  // namespace wharf
