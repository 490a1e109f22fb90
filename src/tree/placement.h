// Where a node's cells go. Every byte that moves is logged, so cells stay where they are if they can.
#pragma once

#include <cstdint>
#include <span>

#include "tree/node.h"

namespace wharf::tree {

struct Extent {
  uint16_t offset;
  uint16_t bytes;
};

struct Placement {
  uint16_t cells_start;
  Extent hole;  // the largest stretch of dead bytes
};

// Gives every cell an offset between `pointers_end` and `body_bytes`, which must have room for them all. A
// cell comes with the offset that it has now, or with 0.
Placement place_cells(std::span<Extent> cells, uint32_t pointers_end, uint32_t body_bytes);

// The largest stretch of dead bytes among the node's cells.
Extent largest_hole(const Node& node, uint32_t body_bytes);

}  // namespace wharf::tree
