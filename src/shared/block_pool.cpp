#include "shared/block_pool.h"

#include <algorithm>

#include "base/hooks.h"

namespace wharf {

std::vector<uint32_t> BlockPool::free_blocks(uint64_t free_below) const {
  std::vector<uint32_t> free;
  for (uint32_t index = 0, end = count(); index < end; ++index) {
    if (blocks_[index].tag.load() < free_below) free.push_back(index);
  }
  region_.for_each_live(
      announcement_, [&](uint64_t announced) { return std::ranges::count(free, announced - 1) != 0; },
      [&](uint64_t announced, const Slot&) {
        reached("pool.went_around_announced_block");
        std::erase(free, announced - 1);
      });
  return free;
}

bool BlockPool::grow(uint32_t count_max) const {
  const uint32_t before = count();
  if (before >= std::min<size_t>(count_max, blocks_.size())) return false;
  count_.compare_exchange(before, before + 1);
  return true;
}

uint32_t BlockPool::announcers(uint32_t index) const {
  return region_.count_live(announcement_, [&](uint64_t announced) { return announced == index + 1; });
}

bool BlockPool::take(uint32_t index, uint64_t free_below, uint64_t tag) const {
  const uint64_t before = blocks_[index].tag.load();
  if (before >= free_below || before >= tag || !blocks_[index].tag.compare_exchange(before, tag))
    return false;
  return announcers(index) == 0;
}

bool BlockPool::holds_free(uint32_t index, uint64_t free_below) const {
  return blocks_[index].tag.load() < free_below && announcers(index) == 1;
}

}  // namespace wharf
