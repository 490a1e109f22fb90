// Memory that is handed out in pieces, and taken back all at once or down to a mark.
#pragma once

#include <algorithm>
#include <bit>
#include <cstring>
#include <memory>
#include <memory_resource>
#include <utility>
#include <vector>

#include "platform/process.h"
#include "tree/keys.h"
#include "txn/spare_buffers.h"
#include "wharf/wharf.h"

namespace wharf::txn {

// Its first block is kept across resets, so a small transaction never reaches the heap.
class Arena final : std::pmr::memory_resource {
 public:
  struct Mark {
    size_t blocks;  // but for the first
    size_t block_bytes;
    void* next;
    size_t left;
  };

  explicit Arena(SpareBuffers* spares = nullptr) : spares_(spares) {}

  Bytes copy(Bytes bytes) {
    if (bytes.empty()) return "";
    char* to =
        static_cast<char*>(bytes.size() <= top_.left ? take(bytes.size()) : do_allocate(bytes.size(), 1));
    tree::copy_bytes(to, bytes);
    return {to, bytes.size()};
  }
  std::pmr::memory_resource* memory() { return this; }

  Mark mark() const { return top_; }
  // The lowest mark, from `mark` up, that has `piece` below it. Any bytes that are not the arena's are below all.
  Mark mark_above(const Mark& mark, Bytes piece) const {
    if (piece.empty()) return mark;
    const auto lies_in = [&](const void* start, size_t bytes) {
      return std::bit_cast<uintptr_t>(piece.data()) - std::bit_cast<uintptr_t>(start) < bytes;
    };
    const auto past_piece = [&](Mark from) {
      const size_t bytes = piece.data() + piece.size() - static_cast<char*>(from.next);
      return Mark{from.blocks, from.block_bytes, static_cast<char*>(from.next) + bytes, from.left - bytes};
    };
    if (lies_in(mark.next, mark.left)) return past_piece(mark);
    for (size_t index = mark.blocks; index < blocks_.size(); ++index) {
      const Buffer& block = blocks_[index];
      if (lies_in(block.data(), block.size()))
        return past_piece({index + 1, block.size(), const_cast<char*>(block.data()), block.size()});
    }
    return mark;
  }
  // Takes back all that was handed out since. Later marks are void.
  void rewind(const Mark& mark) {
    blocks_.resize(mark.blocks);
    top_ = mark;
  }
  void reset() {
    for (; spares_ != nullptr && !blocks_.empty(); blocks_.pop_back())
      spares_->give_back(std::move(blocks_.back()));
    rewind(bottom());
  }

 private:
  static constexpr size_t kept_bytes = 16 << 10;
  // To fault in the small pages of a larger block costs more than to fill them.
  static constexpr size_t huge_block_bytes_min = 4 << 20;

  Mark bottom() const { return {0, kept_bytes, kept_.get(), kept_bytes}; }

  void* do_allocate(size_t bytes, size_t alignment) override {
    while (std::align(alignment, bytes, top_.next, top_.left) == nullptr) {
      const size_t size = std::max(bytes + alignment, top_.block_bytes + top_.block_bytes / 2);
      Buffer block = spares_ != nullptr ? spares_->take(size) : Buffer();
      char* const start = block.extend(size).data();
      blocks_.push_back(std::move(block));
      if (size >= huge_block_bytes_min) platform::prefer_huge_pages(start, size);
      top_ = {blocks_.size(), size, start, size};
    }
    return take(bytes);
  }
  void* take(size_t bytes) {
    top_.left -= bytes;
    return std::exchange(top_.next, static_cast<char*>(top_.next) + bytes);
  }
  void do_deallocate(void* /*piece*/, size_t /*bytes*/, size_t /*alignment*/) override {}
  bool do_is_equal(const memory_resource& other) const noexcept override { return this == &other; }

  std::unique_ptr<char[]> kept_ = std::make_unique_for_overwrite<char[]>(kept_bytes);
  SpareBuffers* spares_;
  std::vector<Buffer> blocks_;
  Mark top_ = bottom();
};

}  // namespace wharf::txn
