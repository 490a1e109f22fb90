#pragma once

#include <map>
#include <optional>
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
  // The start of the smallest extent that has `count` blocks, and of those the lowest.
  std::optional<Extent> best_fit(uint32_t count) const;

  std::vector<Extent> extents() const;  // in order, and no two adjacent
  size_t extent_count() const { return ends_.size(); }
  uint64_t block_count() const;

 private:
  std::map<uint64_t, uint64_t> ends_;  // by first block
};

}  // namespace wharf
