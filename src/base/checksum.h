#pragma once

#include <isa-l/crc64.h>

#include "base/bytes.h"

namespace wharf {

// CRC-64/XZ. Passing one call's result as the next one's seed checksums the two spans as one.
inline uint64_t checksum(ByteSpan bytes, uint64_t seed = 0) {
  return crc64_ecma_refl(seed, reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size());
}

}  // namespace wharf
