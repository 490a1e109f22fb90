#pragma once

#include <cstddef>

namespace wharf {

inline constexpr size_t cache_line_bytes = 64;

// Has the processor start to fetch these bytes, all at once. They need not be readable.
// GCC drops calls to a function that does nothing else, unless it is inlined first.
[[gnu::always_inline]] inline void preload(const char* bytes, size_t size) {
  for (size_t at = 0; at < size; at += cache_line_bytes) __builtin_prefetch(bytes + at);
}

}  // namespace wharf
