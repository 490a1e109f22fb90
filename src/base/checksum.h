#pragma once

#include <isa-l/crc64.h>

#include <array>

#include "base/bytes.h"

namespace wharf {

// CRC-64/XZ. Passing one call's result as the next one's seed checksums the two spans as one.
inline uint64_t checksum(ByteSpan bytes, uint64_t seed = 0) {
  const uint64_t sum =
      crc64_ecma_refl(seed, reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size());
#if defined(__x86_64__)
  // ISA-L 2.30 leaves the upper halves of the vector registers in use. On Intel's processors the next SSE instruction
  // then takes twice as long as a page's checksum (journal/short-turns.md).
  if (__builtin_cpu_supports("avx")) {
    asm volatile("vzeroupper" ::
                     : "xmm0", "xmm1", "xmm2", "xmm3", "xmm4", "xmm5", "xmm6", "xmm7", "xmm8", "xmm9",
                       "xmm10", "xmm11", "xmm12", "xmm13", "xmm14", "xmm15");
  }
#endif
  return sum;
}

// How the checksum of at most 16 KiB changes as some of their 8-byte words do. A CRC is linear, so the rest need not be read.
class ChecksumChange {
 public:
  static bool is_cheaper(size_t changed_bytes, size_t all_bytes);  // than reading them all

  // `following_bytes` come after these words.
  void add(const char* before, ByteSpan after, size_t following_bytes);
  uint64_t applied_to(uint64_t old_checksum) const {
    return old_checksum ^ ~checksum(bytes_of(products_), UINT64_MAX);
  }

 private:
  std::array<uint64_t, 2> products_{};
};

}  // namespace wharf
