// Memory that is handed out in pieces, and taken back all at once or down to a mark.
#pragma once

#include <algorithm>
#include <cstring>
#include <memory>
#include <memory_resource>
#include <utility>
#include <vector>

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

  Bytes copy(Bytes bytes) {
    if (bytes.empty()) return "";
    char* to = static_cast<char*>(do_allocate(bytes.size(), 1));
    std::memcpy(to, bytes.data(), bytes.size());
    return {to, bytes.size()};
  }
  std::pmr::memory_resource* memory() { return this; }

  Mark mark() const { return top_; }
  // Takes back all that was handed out since. Later marks are void.
  void rewind(const Mark& mark) {
    blocks_.resize(mark.blocks);
    top_ = mark;
  }
  void reset() { rewind(bottom()); }

 private:
  static constexpr size_t kept_bytes = 16 << 10;

  Mark bottom() const { return {0, kept_bytes, kept_.get(), kept_bytes}; }

  void* do_allocate(size_t bytes, size_t alignment) override {
    while (std::align(alignment, bytes, top_.next, top_.left) == nullptr) {
      const size_t size = std::max(bytes + alignment, top_.block_bytes + top_.block_bytes / 2);
      blocks_.push_back(std::make_unique_for_overwrite<char[]>(size));
      top_ = {blocks_.size(), size, blocks_.back().get(), size};
    }
    top_.left -= bytes;
    return std::exchange(top_.next, static_cast<char*>(top_.next) + bytes);
  }
  void do_deallocate(void* /*piece*/, size_t /*bytes*/, size_t /*alignment*/) override {}
  bool do_is_equal(const memory_resource& other) const noexcept override { return this == &other; }

  std::unique_ptr<char[]> kept_ = std::make_unique_for_overwrite<char[]>(kept_bytes);
  std::vector<std::unique_ptr<char[]>> blocks_;
  Mark top_ = bottom();
};

}  // namespace wharf::txn
