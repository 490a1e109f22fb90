// Memory for a sweep's long lists, which goes back to the system when it is freed.
//
// The C library would keep megabytes of it. Any process may get a turn at sweeping, so a crowd would come to keep gigabytes.
#pragma once

#include <memory>
#include <vector>

#include "platform/process.h"

namespace wharf {

template <class Item>
struct ScratchAllocator {
  using value_type = Item;  // NOLINT(readability-identifier-naming): the standard's name

  ScratchAllocator() = default;
  template <class Other>
  explicit ScratchAllocator(const ScratchAllocator<Other>& /*other*/) {}
  bool operator==(const ScratchAllocator&) const = default;

  Item* allocate(size_t count) { return std::allocator<Item>().allocate(count); }
  void deallocate(Item* items, size_t count) {
    platform::forget_memory(items, count * sizeof(Item));
    std::allocator<Item>().deallocate(items, count);
  }
};

template <class Item>
using ScratchVector = std::vector<Item, ScratchAllocator<Item>>;

}  // namespace wharf
