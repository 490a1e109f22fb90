// A *token* is a point in one integer, for the calls that have room for no more:
//
//   1 << 62  |  (the epoch's tag + the commit's number + 2^45 * a part of its nonce) mod 2^61 << 1  |  1
//
// Bit 62 tells it from a position. It is odd, so one that was rounded to a floating-point number is refused. It is read
// by trying each epoch's tag. One from another history passes with a chance of one in 2^61 for each commit in this one.
// Once a nonce is forgotten, each value of its part passes. So that part shrinks as the numbers grow.
#pragma once

#include <algorithm>
#include <bit>

#include "base/position.h"
#include "tree/nonces.h"
#include "wharf/stats.h"

namespace wharf {

inline constexpr uint64_t token_bit = uint64_t{1} << 62;
inline constexpr uint64_t token_ring = uint64_t{1} << 61;

constexpr bool is_token(uint64_t number) {
  return number >> 62 == 1;
}

// 0 only for no nonce.
constexpr uint64_t part_of_nonce(tree::Nonce nonce, int bits) {
  return nonce == 0 || bits <= 0 ? 0 : nonce % ((1U << bits) - 1) + 1;
}

inline constexpr int token_part_shift = 45;
// From here on a token has no nonce. It has this bit, and the number's higher bits in place of the part.
inline constexpr CommitNumber token_long_number = CommitNumber{1} << (token_part_shift - 1);

// Each doubling of the numbers from 2^27 to 2^40 lets one in 2^18 of the foreign tokens pass.
constexpr int nonce_bits_in_token(CommitNumber commit) {
  return std::clamp(44 - static_cast<int>(std::bit_width(commit)), 4, 16);
}

// The point must have its epoch's plain tag.
constexpr uint64_t token_of(Point point, tree::Nonce nonce) {
  const bool is_long = point.number >= token_long_number;
  const uint64_t part =
      is_long ? point.number / token_long_number : part_of_nonce(nonce, nonce_bits_in_token(point.number));
  const uint64_t low = point.number % token_long_number + (is_long ? token_long_number : 0);
  return token_bit | (point.epoch + low + (part << token_part_shift)) % token_ring << 1 | 1;
}

// The commit that it names, if it is of the epoch with that tag. If it names none, a number that no commit has.
constexpr CommitNumber commit_in_token(uint64_t token, uint64_t tag) {
  const uint64_t sum = ((token >> 1) - tag) % token_ring;
  const uint64_t low = sum % token_long_number, part = sum >> token_part_shift;
  if ((sum & token_long_number) != 0) return part == 0 ? token_ring : part * token_long_number + low;
  return part >> nonce_bits_in_token(low) == 0 ? low : token_ring;
}

// A forwarded commit whose verdict never came gets a token of an epoch that no history has. It must not be called lost for that.
inline constexpr uint64_t tag_in_doubt = 0x0d0b7ed5c3a19e47;
inline constexpr CommitNumber tokens_in_doubt = CommitNumber{1} << 32;

constexpr uint64_t token_in_doubt(uint64_t random) {
  return token_of({tag_in_doubt, random % tokens_in_doubt}, 0);
}

constexpr bool is_token_in_doubt(uint64_t token) {
  return token == token_in_doubt(commit_in_token(token, tag_in_doubt));
}

}  // namespace wharf
