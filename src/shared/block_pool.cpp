#include "shared/block_pool.h"

#include <algorithm>

#include "base/hooks.h"

namespace wharf {

std::vector<uint32_t> BlockPool::free_blocks(uint64_t free_below) const {
  std::array<std::vector<uint32_t>, 3> by_space;
  for (uint32_t index = 0, end = count(); index < end; ++index) {
    if (blocks_[index].tag.load() >= free_below) continue;
    by_space[std::min(blocks_[index].space.load(), Block::filled)].push_back(index);
  }
  std::vector<uint32_t> free = std::move(by_space[Block::filled]);
  for (const auto space : {Block::allocated, Block::none}) {
    free.insert(free.end(), by_space[space].begin(), by_space[space].end());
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

std::optional<uint32_t> BlockPool::taken_for(uint64_t tag) const {
  for (uint32_t index = 0, end = count(); index < end; ++index) {
    if (blocks_[index].tag.load() == tag && announcers(index) == 0) return index;
  }
  return std::nullopt;
}

bool BlockPool::holds_free(uint32_t index, uint64_t free_below) const {
  return blocks_[index].tag.load() < free_below && announcers(index) == 1;
}

bool BlockPool::trim(Slot& slot, uint64_t free_below, uint32_t keep, const platform::File& file,
                     uint64_t block_bytes) const {
  std::vector<uint32_t> spare = free_blocks(free_below);
  std::erase_if(spare, [&](uint32_t index) { return blocks_[index].space.load() == Block::none; });
  return spare.size() > keep && discard(slot, spare.back(), free_below, file, block_bytes);
}

bool BlockPool::discard(Slot& slot, uint32_t index, uint64_t free_below, const platform::File& file,
                        uint64_t block_bytes) const {
  reached("pool.chose_block_to_trim");
  const Announcement announcement(slot.*announcement_, index + 1);
  if (!holds_free(index, free_below)) return false;
  reached("pool.before_trim");
  blocks_[index].space.store(Block::none);
  region_.check_exactly();
  const uint64_t offset = index * block_bytes;
  const bool is_gone = offset >= file.status().size || succeeds([&] { file.discard(offset, block_bytes); });
  blocks_[index].space.store(Block::none);  // a would-be taker may have allocated it in between
  return is_gone;
}

}  // namespace wharf
