// Where a node's cells go. Every byte that moves is logged, so cells stay where they are if they can.
#pragma once

#include <cstdint>
#include <memory_resource>
#include <span>
#include <vector>

#include "tree/node.h"

namespace wharf::tree {

struct Extent {
  uint16_t offset;
  uint16_t bytes;
};

// A node's cells, and the memory for placing them. Only one may use `scratch` at a time.
class Cells {
 public:
  Cells(size_t count, Scratch& scratch)
      : memory_(scratch.cells.data(), scratch.cells.size(), std::pmr::new_delete_resource()),
        extents_(count, &memory_) {}

  Extent& operator[](size_t index) { return extents_[index]; }
  std::span<Extent> all() { return extents_; }
  std::pmr::memory_resource* memory() { return &memory_; }

 private:
  std::pmr::monotonic_buffer_resource memory_;
  std::pmr::vector<Extent> extents_;
};

struct Placement {
  uint16_t cells_start;
  Extent hole;  // the largest stretch of dead bytes
};

// Gives every cell an offset between `pointers_end` and `body_bytes`, which must have room for them all. A
// cell comes with the offset that it has now, or with 0.
Placement place_cells(Cells& cells, uint32_t pointers_end, uint32_t body_bytes);

// The largest stretch of dead bytes among the node's cells.
Extent largest_hole(const Node& node, uint32_t body_bytes, Scratch& scratch);

}  // namespace wharf::tree
