// A *token* is a point in one integer, for the calls that have room for no more:
//
//   1 << 62  |  (the epoch's tag + the commit's number) mod 2^61 << 1  |  1
//
// Bit 62 tells it from a position. It is odd, so one that was rounded to a floating-point number is refused. It is read
// by trying each epoch's tag. One from another history passes with a chance of one in 2^61 for each commit in this one.
#pragma once

#include "base/position.h"
#include "wharf/stats.h"

namespace wharf {

inline constexpr uint64_t token_bit = uint64_t{1} << 62;
inline constexpr uint64_t token_ring = uint64_t{1} << 61;

constexpr bool is_token(uint64_t number) {
  return number >> 62 == 1;
}

constexpr uint64_t token_of(Point point) {
  return token_bit | (point.epoch + point.number) % token_ring << 1 | 1;
}

// The commit that it names, if it is of the epoch with that tag.
constexpr CommitNumber commit_in_token(uint64_t token, uint64_t tag) {
  return ((token >> 1) - tag) % token_ring;
}

}  // namespace wharf
