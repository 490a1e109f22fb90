// Memory that is handed out in pieces, and taken back all at once or down to a mark.
#pragma once

#include <algorithm>
#include <bit>
#include <cstring>
#include <memory>
#include <memory_resource>
#include <span>
#include <utility>
#include <vector>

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
  template <class Object>
  Object* keep(const Object& object) {
    static_assert(std::is_trivially_destructible_v<Object>);
    return new (do_allocate(sizeof object, alignof(Object))) Object(object);
  }

  Mark mark() const { return top_; }
  Mark bottom() const { return {0, kept_bytes, kept_.get(), kept_bytes}; }
  uint64_t bytes_since(const Mark& mark) const;
  // The lowest mark, from `mark` up, that has `piece` below it. Any bytes that are not the arena's are below all.
  Mark mark_above(const Mark& mark, Bytes piece) const {
    if (piece.empty()) return mark;
    const auto past_piece = [&](Mark from) {
      const size_t bytes = piece.data() + piece.size() - static_cast<char*>(from.next);
      return Mark{from.blocks, from.block_bytes, static_cast<char*>(from.next) + bytes, from.left - bytes};
    };
    if (lies_in(piece, mark.next, mark.left)) return past_piece(mark);
    for (size_t index = mark.blocks; index < blocks_.size(); ++index) {
      const Buffer& block = blocks_[index];
      if (lies_in(piece, block.data(), block.size()))
        return past_piece({index + 1, block.size(), const_cast<char*>(block.data()), block.size()});
    }
    return mark;
  }
  // Takes back all that was handed out since. Later marks are void.
  void rewind(const Mark& mark) {
    blocks_.resize(mark.blocks);
    top_ = mark;
  }
  // The same for all blocks in which none of those pieces lies. Every mark is void.
  void take_back_all_but(std::span<const Bytes> pieces) noexcept;
  void reset() {
    if (!blocks_.empty()) release_blocks(0);
    top_ = bottom();
  }

 private:
  static constexpr size_t kept_bytes = 16 << 10;

  static bool lies_in(Bytes piece, const void* start, size_t bytes) {
    return std::bit_cast<uintptr_t>(piece.data()) - std::bit_cast<uintptr_t>(start) < bytes;
  }
  void* do_allocate(size_t bytes, size_t alignment) override {
    while (std::align(alignment, bytes, top_.next, top_.left) == nullptr) add_block(bytes + alignment);
    return take(bytes);
  }
  void add_block(size_t bytes_min);
  void release_blocks(size_t kept);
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
