#include "txn/arena.h"

#include "platform/process.h"

namespace wharf::txn {
namespace {

// To fault in the small pages of a larger block costs more than to fill them.
constexpr size_t huge_block_bytes_min = 4 << 20;

}  // namespace

void Arena::add_block(size_t bytes_min) {
  const size_t size = std::max(bytes_min, top_.block_bytes + top_.block_bytes / 2);
  Buffer block;
  if (spares_ != nullptr) block = spares_->take(size);
  block.extend(size);
  if (size >= huge_block_bytes_min) platform::prefer_huge_pages(block.data(), size);
  char* const start = blocks_.emplace_back(std::move(block)).data();
  top_ = {blocks_.size(), size, start, size};
}

uint64_t Arena::bytes_since(const Mark& mark) const {
  uint64_t bytes = mark.left;
  for (size_t index = mark.blocks; index < blocks_.size(); ++index) bytes += blocks_[index].size();
  return bytes - top_.left;
}

// The first block is not used again, so it may hold such pieces too.
void Arena::take_back_all_but(std::span<const Bytes> pieces) noexcept {
  size_t kept = 0;
  for (Buffer& block : blocks_) {
    if (std::ranges::any_of(pieces, [&](Bytes piece) { return lies_in(piece, block.data(), block.size()); }))
      std::swap(block, blocks_[kept++]);
  }
  release_blocks(kept);
  top_ = {kept, kept_bytes, kept_.get(), 0};
}

void Arena::release_blocks(size_t kept) {
  for (; blocks_.size() > kept; blocks_.pop_back()) {
    if (spares_ != nullptr) spares_->give_back(std::move(blocks_.back()));
  }
}

}  // namespace wharf::txn
