#pragma once

#include <cstddef>

namespace wharf {

inline constexpr size_t cache_line_bytes = 64;

// Has the processor start to fetch these bytes, all at once. They need not be readable.
// GCC drops calls to a function that does nothing else, unless it is inlined first.
[[gnu::always_inline]] inline void preload(const char* bytes, size_t size) {
  for (size_t at = 0; at < size; at += cache_line_bytes) __builtin_prefetch(bytes + at);
}

// The same for one cache line that is about to be written. Other cores must give up their copies, and this lets
// several such waits overlap. For x86 the compiler makes that instruction only if it is told the processor's model.
[[gnu::always_inline]] inline void preload_for_writing(const void* address) {
#if defined(__x86_64__)
  asm volatile("prefetchw (%0)" : : "r"(address));
#else
  __builtin_prefetch(address, 1);
#endif
}

}  // namespace wharf
