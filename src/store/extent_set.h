#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "base/extent.h"

namespace wharf {

// A set of blocks.
class ExtentSet {
 public:
  ExtentSet() = default;
  explicit ExtentSet(std::span<const Extent> extents);

  // Either takes blocks that are in the set already, or are not, as they come.
  void add(Extent extent);
  void remove(Extent extent);

  bool overlaps(Extent extent) const;

  // Each gives a whole extent. The first two choose among those with at least that many blocks.
  std::optional<Extent> smallest_with(uint32_t count) const;
  std::optional<Extent> lowest_with(uint32_t count) const;
  std::optional<Extent> last() const;
  // Appends what the set has of the blocks from `first` up to `end`.
  void append_between(uint64_t first, uint64_t end, std::vector<Extent>& into) const;

  std::vector<Extent> extents() const;  // in order, and no two adjacent
  uint64_t block_count() const;

 private:
  using Ends = std::map<uint64_t, uint64_t>;  // by first block

  void insert(Ends::const_iterator before, uint64_t first, uint64_t end);
  Ends::iterator erase(Ends::const_iterator at);
  const std::set<std::pair<uint64_t, uint64_t>>& by_size() const;

  Ends ends_;
  // Count and first block. Most sets are never searched by size, so it is kept only after the first search.
  mutable std::optional<std::set<std::pair<uint64_t, uint64_t>>> by_size_;
};

}  // namespace wharf
