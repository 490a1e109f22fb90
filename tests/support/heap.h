// How much of the heap the process has in use.
#pragma once

#include <malloc.h>

#include <cstdint>

// The sanitizers have allocators of their own.
extern "C" [[gnu::weak]] size_t __sanitizer_get_current_allocated_bytes();  // NOLINT

namespace wharf::test {

inline int64_t heap_bytes() {
  const auto usual = [] { return mallinfo2().uordblks + mallinfo2().hblkhd; };
  const auto sanitized = &__sanitizer_get_current_allocated_bytes;
  return static_cast<int64_t>(sanitized != nullptr ? sanitized() : usual());
}

}  // namespace wharf::test
