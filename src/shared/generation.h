// A log position is (generation, offset) in one growing number. Each use of a log segment is a new
// generation, so an offset from an earlier use never compares equal to one from a later use.
#pragma once

#include "wharf/stats.h"

namespace wharf {

using Generation = uint64_t;

inline constexpr int offset_bits = 22;

constexpr Generation generation_of(Position position) {
  return position >> offset_bits;
}
constexpr uint32_t offset_of(Position position) {
  return position & ((1U << offset_bits) - 1);
}
constexpr Position start_of(Generation generation) {
  return generation << offset_bits;
}

}  // namespace wharf
