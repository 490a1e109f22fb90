#include "read/slab_memory.h"

#include <bit>
#include <utility>

#include "base/fail.h"
#include "base/preload.h"
#include "platform/process.h"

namespace wharf {

MutableBytes SlabMemory::add_slab(size_t bytes) {
  const bool huge = bytes == huge_page_bytes;
  const size_t alignment = huge ? huge_page_bytes : cache_line_bytes;
  char* slab = slabs_.emplace_back(std::make_unique_for_overwrite<char[]>(bytes + alignment)).get();
  slab += -std::bit_cast<uintptr_t>(slab) % alignment;
  if (huge) platform::prefer_huge_pages(slab, bytes);
  return {static_cast<char*>(std::memset(slab, 0, bytes)), bytes};
}

void* SlabMemory::do_allocate(size_t bytes, size_t alignment) {
  INVARIANT(alignment <= __STDCPP_DEFAULT_NEW_ALIGNMENT__);
  const size_t taken = round_up(bytes, cache_line_bytes);
  if (taken == 0 || taken > left_.size()) return operator new(bytes);
  return std::exchange(left_, left_.subspan(taken)).data();
}

void SlabMemory::do_deallocate(void* piece, size_t /*bytes*/, size_t /*alignment*/) {
  if (std::bit_cast<uintptr_t>(piece) - std::bit_cast<uintptr_t>(for_tables_.data()) >= for_tables_.size())
    operator delete(piece);
}

}  // namespace wharf
