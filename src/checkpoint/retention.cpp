#include "checkpoint/retention.h"

#include <algorithm>

#include "base/hooks.h"

namespace wharf {
namespace {

constexpr uint64_t margin_share = 8;  // of the cap, for what is added before a purge has freed anything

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

bool expire_snapshots(const Log& log, Root& root, const Snapshots& snapshots, uint64_t kept_bytes,
                      uint64_t piece_bytes) {
  const uint64_t cap = log.region().retained_bytes_max();
  if (snapshots.positions().empty() || kept_bytes <= cap - cap / margin_share) return false;
  if (root.purging == 0) {
    reached("sweep.snapshot_expired");
    const double share = 1 - static_cast<double>(cap) / 2 / static_cast<double>(kept_bytes);
    root.expired_below = last_to_expire(log, root, snapshots.positions(), share) + 1;
    root.purging = root.cursor == 0 ? 1 : 2;
    return true;
  }
  if (kept_bytes - std::min(kept_bytes, piece_bytes) <= cap) return false;
  reached("sweep.all_snapshots_expired");
  root.expired_below = root.target;
  return true;
}

}  // namespace wharf
