#include "store/extent_set.h"

#include <algorithm>

namespace wharf {
namespace {

Extent between(uint64_t first, uint64_t end) {
  return {static_cast<uint32_t>(first), static_cast<uint32_t>(end - first)};
}

}  // namespace

ExtentSet::ExtentSet(std::span<const Extent> extents) {
  for (const Extent extent : extents) add(extent);
}

void ExtentSet::insert(Ends::const_iterator before, uint64_t first, uint64_t end) {
  ends_.emplace_hint(before, first, end);
  if (by_size_) by_size_->emplace(end - first, first);
}

ExtentSet::Ends::iterator ExtentSet::erase(Ends::const_iterator at) {
  if (by_size_) by_size_->erase({at->second - at->first, at->first});
  return ends_.erase(at);
}

void ExtentSet::add(Extent extent) {
  if (extent.count == 0) return;
  uint64_t first = extent.first;
  uint64_t end = extent.end();
  auto at = ends_.upper_bound(first);
  if (at != ends_.begin() && std::prev(at)->second >= first) {
    if (!by_size_ && (at == ends_.end() || at->first > end)) {  // as for most parts of a zone
      std::prev(at)->second = std::max<uint64_t>(std::prev(at)->second, end);
      return;
    }
    first = (--at)->first;
  }
  for (; at != ends_.end() && at->first <= end; at = erase(at)) end = std::max(end, at->second);
  insert(at, first, end);
}

void ExtentSet::remove(Extent extent) {
  if (extent.count == 0) return;
  auto at = ends_.upper_bound(extent.first);
  if (at != ends_.begin() && std::prev(at)->second > extent.first) --at;
  while (at != ends_.end() && at->first < extent.end()) {
    const auto [first, end] = *at;
    at = erase(at);
    if (first < extent.first) insert(at, first, extent.first);
    if (end > extent.end()) insert(at, extent.end(), end);
  }
}

bool ExtentSet::overlaps(Extent extent) const {
  const auto after = ends_.lower_bound(extent.end());
  return extent.count != 0 && after != ends_.begin() && std::prev(after)->second > extent.first;
}

const std::set<std::pair<uint64_t, uint64_t>>& ExtentSet::by_size() const {
  if (by_size_) return *by_size_;
  auto& sizes = by_size_.emplace();
  for (const auto& [first, end] : ends_) sizes.emplace(end - first, first);
  return sizes;
}

std::optional<Extent> ExtentSet::smallest_with(uint32_t count) const {
  const auto found = by_size().lower_bound({count, 0});
  if (found == by_size().end()) return std::nullopt;
  return between(found->second, found->second + found->first);
}

std::optional<Extent> ExtentSet::lowest_with(uint32_t count) const {
  for (const auto& [first, end] : ends_) {
    if (end - first >= count) return between(first, end);
  }
  return std::nullopt;
}

std::optional<Extent> ExtentSet::last() const {
  if (ends_.empty()) return std::nullopt;
  return between(ends_.rbegin()->first, ends_.rbegin()->second);
}

void ExtentSet::append_between(uint64_t first, uint64_t end, std::vector<Extent>& into) const {
  if (first >= end) return;
  auto at = ends_.upper_bound(first);
  if (at != ends_.begin() && std::prev(at)->second > first) --at;
  for (; at != ends_.end() && at->first < end; ++at)
    into.push_back(between(std::max(at->first, first), std::min(at->second, end)));
}

std::vector<Extent> ExtentSet::extents() const {
  std::vector<Extent> extents;
  append_between(0, UINT64_MAX, extents);
  return extents;
}

uint64_t ExtentSet::block_count() const {
  uint64_t count = 0;
  for (const auto& [first, end] : ends_) count += end - first;
  return count;
}

}  // namespace wharf
