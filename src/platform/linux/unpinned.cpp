// It asks the kernel directly. An allocator's or a sanitizer's own mmap() may be unsafe in a signal handler.
#include "platform/linux/unpinned.h"

#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <bit>

namespace wharf::platform {
namespace {

constexpr size_t one_page = 1;  // the kernel rounds it up

long map_one_page(int protection, int flags, int descriptor, uint64_t offset = 0) {
  return syscall(SYS_mmap, nullptr, one_page, protection, flags, descriptor, offset);
}

}  // namespace

// A locked page cannot be dropped.
bool pins_new_mappings() {
  const long page = map_one_page(PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1);
  if (page == -1) return false;
  const bool is_locked = syscall(SYS_madvise, page, one_page, MADV_DONTNEED) != 0;
  syscall(SYS_munmap, page, one_page);
  return is_locked;
}

// A mapping stays unlocked as it grows, so only one page ever counts towards the limit on locked memory.
void* map_unpinned(void* at, size_t size, int protection, int flags, int descriptor, uint64_t offset) {
  const long page = map_one_page(protection, flags, descriptor, offset);
  if (page == -1) return MAP_FAILED;
  syscall(SYS_munlock, page, one_page);
  const long moves = MREMAP_MAYMOVE | (at != nullptr ? MREMAP_FIXED : 0);
  const long whole = syscall(SYS_mremap, page, one_page, size, moves, at);
  if (whole == -1) syscall(SYS_munmap, page, one_page);
  return std::bit_cast<void*>(whole);
}

}  // namespace wharf::platform
