// The memory of one page cache: slabs for its frames, and its tables.
//
// When dozens of processes share a few cores, each transaction starts with an empty TLB, and every small page that it touches costs
// a walk of the page tables. So a cache that is in steady use keeps all of that in huge pages (journal/cold-transactions.md).
#pragma once

#include <memory>
#include <memory_resource>
#include <vector>

#include "base/bytes.h"

namespace wharf {

// As a memory resource it gives out what was set aside for tables, and then the heap's.
class SlabMemory final : public std::pmr::memory_resource {
 public:
  static constexpr size_t huge_page_bytes = 2 << 20;

  // Zeros, aligned to a cache line. It is a huge page if it has that size and the system has one.
  MutableBytes add_slab(size_t bytes);
  size_t slab_count() const { return slabs_.size(); }
  void free_oldest_slabs(size_t count) noexcept {
    slabs_.erase(slabs_.begin(), slabs_.begin() + static_cast<ptrdiff_t>(count));
  }

  void set_aside_for_tables(MutableBytes bytes) {
    left_ = for_tables_ = bytes;
  }  // once, from a slab that stays

 private:
  void* do_allocate(size_t bytes, size_t alignment) override;
  void do_deallocate(void* piece, size_t bytes, size_t alignment) override;
  bool do_is_equal(const memory_resource& other) const noexcept override { return this == &other; }

  std::vector<std::unique_ptr<char[]>> slabs_;
  MutableBytes for_tables_;
  MutableBytes left_;
};

}  // namespace wharf
