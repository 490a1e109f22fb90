#include "store/extent_set.h"

#include <algorithm>

namespace wharf {

ExtentSet::ExtentSet(std::span<const Extent> extents) {
  for (const Extent extent : extents) add(extent);
}

void ExtentSet::add(Extent extent) {
  if (extent.count == 0) return;
  uint64_t first = extent.first;
  uint64_t end = extent.end();
  auto at = ends_.upper_bound(first);
  if (at != ends_.begin() && std::prev(at)->second >= first) first = (--at)->first;
  for (; at != ends_.end() && at->first <= end; at = ends_.erase(at)) end = std::max(end, at->second);
  ends_.emplace_hint(at, first, end);
}

void ExtentSet::remove(Extent extent) {
  if (extent.count == 0) return;
  auto at = ends_.upper_bound(extent.first);
  if (at != ends_.begin() && std::prev(at)->second > extent.first) --at;
  while (at != ends_.end() && at->first < extent.end()) {
    const auto [first, end] = *at;
    at = ends_.erase(at);
    if (first < extent.first) ends_.emplace_hint(at, first, extent.first);
    if (end > extent.end()) ends_.emplace_hint(at, extent.end(), end);
  }
}

bool ExtentSet::overlaps(Extent extent) const {
  const auto after = ends_.lower_bound(extent.end());
  return extent.count != 0 && after != ends_.begin() && std::prev(after)->second > extent.first;
}

std::optional<Extent> ExtentSet::best_fit(uint32_t count) const {
  std::optional<Extent> best;
  uint64_t best_size = UINT64_MAX;
  for (const auto& [first, end] : ends_) {
    if (end - first < count || end - first >= best_size) continue;
    best = {static_cast<uint32_t>(first), count};
    best_size = end - first;
    if (best_size == count) break;
  }
  return best;
}

std::vector<Extent> ExtentSet::extents() const {
  std::vector<Extent> extents;
  extents.reserve(ends_.size());
  for (const auto& [first, end] : ends_)
    extents.push_back({static_cast<uint32_t>(first), static_cast<uint32_t>(end - first)});
  return extents;
}

uint64_t ExtentSet::block_count() const {
  uint64_t count = 0;
  for (const auto& [first, end] : ends_) count += end - first;
  return count;
}

}  // namespace wharf
