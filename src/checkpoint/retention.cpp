#include "checkpoint/retention.h"

#include <algorithm>

#include "base/hooks.h"

namespace wharf {
namespace {

constexpr uint64_t margin_share = 8;  // of the cap, for what is added before a purge has freed anything

// A snapshot is taken to cost as much as the log between it and the next.
LogPosition first_to_keep(std::span<const LogPosition> snapshots, LogPosition target, const Retention& sizes) {
  const auto next = [&](size_t index) { return index + 1 < snapshots.size() ? snapshots[index + 1] : target; };
  const auto cost = [&](size_t index) {
    return static_cast<double>(std::min(distance(snapshots[index], next(index), sizes.segment), sizes.pages));
  };
  double total = 0;
  for (size_t index = 0; index < snapshots.size(); ++index) total += cost(index);
  double excess = total * (1 - static_cast<double>(sizes.cap) / 2 / static_cast<double>(sizes.kept));
  size_t last = 0;
  while ((excess -= cost(last)) > 0 && last + 1 < snapshots.size()) ++last;
  return snapshots[last] + 1;
}

}  // namespace

bool expire_snapshots(Root& root, const Snapshots& snapshots, const Retention& sizes) {
  if (snapshots.positions().empty() || sizes.kept <= sizes.cap - sizes.cap / margin_share) return false;
  if (root.purging == 0) {
    reached("sweep.snapshot_expired");
    root.expired_below = first_to_keep(snapshots.positions(), root.target, sizes);
    root.purging = root.cursor == 0 ? 1 : 2;
    return true;
  }
  if (sizes.kept - std::min(sizes.kept, sizes.piece) <= sizes.cap) return false;
  reached("sweep.all_snapshots_expired");
  root.expired_below = root.target;
  return true;
}

}  // namespace wharf
