// Byte-range changes. A delta is a list of runs, each {u16 first word, u16 word count, the new words},
// in 8-byte words. It holds the bytes themselves, so applying it over any mix of the old and the new
// version gives the new one.
#pragma once

#include "base/bytes.h"

namespace wharf {

constexpr size_t delta_bytes_max(size_t size) {
  return size + 8;
}

// Writes the delta from `before` to `after` at `out` and returns its size. `before` is as long as
// `after`, a multiple of 8 bytes, or is null for all zeros.
size_t encode_delta(const char* before, ByteSpan after, char* out);
// The same, as one run that holds all of `after`.
size_t encode_whole(ByteSpan after, char* out);

// False if the delta is malformed.
[[nodiscard]] bool apply_delta(ByteSpan delta, MutableBytes onto);

}  // namespace wharf
