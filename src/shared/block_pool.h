// Recycles the blocks of a file among processes that may pause just before writing to one.
//
// A block is free when its tag is below a bound that only grows. A taker raises the tag and then looks
// for announcements; a writer announces and then rechecks its right. So one of them sees the other.
// A block that is taken and never used needs no cleaning up: the bound passes its tag in time.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "shared/region.h"

namespace wharf {

class BlockPool {
 public:
  BlockPool(const Region& region, std::span<Block> blocks, Atomic<uint32_t>& count,
            Atomic<uint64_t> Slot::*announcement)
      : region_(region), blocks_(blocks), count_(count), announcement_(announcement) {}

  Block& operator[](uint32_t index) const { return blocks_[index]; }
  uint32_t count() const { return std::min<uint32_t>(count_.load(), blocks_.size()); }

  // The free blocks that nobody has announced, in file order.
  std::vector<uint32_t> free_blocks(uint64_t free_below) const;

  // Adds a free block, unless there are `count_max` already.
  bool grow(uint32_t count_max) const;

  // Takes a free block for `tag`. After that no earlier user writes to it.
  bool take(uint32_t index, uint64_t free_below, uint64_t tag) const;

  // Whether the caller, who has announced the block, is alone with it and it is free. If so, it may
  // discard the block until it withdraws.
  bool holds_free(uint32_t index, uint64_t free_below) const;

  uint32_t announcers(uint32_t index) const;  // that are alive

 private:
  const Region& region_;
  std::span<Block> blocks_;
  Atomic<uint32_t>& count_;
  Atomic<uint64_t> Slot::*announcement_;
};

}  // namespace wharf
