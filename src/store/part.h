// References to what the main file holds.
//
// Blocks are reused, and a reader may look at one at any time, as may a program that copies the file. So a
// reference holds the digest of its target's content, and each portion that is read separately is *sealed*
// with that digest. One page or line can then be checked alone, and bytes from another moment pass only if
// they are the same.
#pragma once

#include "base/checksum.h"
#include "base/extent.h"
#include "base/grid.h"

namespace wharf {

// SplitMix64's finalizer. Seals are CRCs seeded with a digest, and CRCs are linear: without this, a change to
// the content could cancel out in a seal.
constexpr uint64_t scramble(uint64_t value) {
  value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9;
  value = (value ^ value >> 27) * 0x94D049BB133111EB;
  return value ^ value >> 31;
}

inline uint64_t digest_of(ByteSpan unsealed) {
  return scramble(checksum(unsealed));
}

// A range of the main file: 40 bits of offset and 24 of size, both in units.
class Place {
 public:
  static constexpr uint64_t unit_bytes = 64;
  static constexpr uint64_t bytes_max = ((1 << 24) - 1) * unit_bytes;

  Place() = default;
  Place(uint64_t offset, uint64_t bytes)
      : word_(offset / unit_bytes | round_up(bytes, unit_bytes) / unit_bytes << 40) {}

  uint64_t offset() const { return (word_ & ((uint64_t{1} << 40) - 1)) * unit_bytes; }
  uint64_t bytes() const { return (word_ >> 40) * unit_bytes; }

  // Every block that it touches.
  Extent blocks(const Grid& grid) const {
    const auto first = static_cast<uint32_t>(offset() / grid.page_bytes);
    return {first, bytes() == 0 ? 0 : grid.blocks_for(offset() + bytes()) - first};
  }

 private:
  uint64_t word_ = 0;
};

// A set of one group's pages is a word, with a bit for each.
constexpr uint64_t page_bit(uint32_t index) {
  return uint64_t{1} << index;
}

// The indexes in such a set, in rising order, for a loop.
struct indexes_of {  // NOLINT(readability-identifier-naming): it reads as a function
  uint64_t pages;

  explicit indexes_of(uint64_t set) : pages(set) {}
  indexes_of begin() const { return *this; }
  static indexes_of end() { return indexes_of(0); }
  uint32_t operator*() const { return std::countr_zero(pages); }
  void operator++() { pages &= pages - 1; }
  bool operator==(const indexes_of&) const = default;
};

// An image, a bundle or a past: something of some of one group's pages, in their order.
struct Part {
  uint64_t pages = 0;  // a bit for each
  Place place;
  uint64_t digest = 0;
  LogPosition newest{};  // the highest stamp in it

  bool empty() const { return pages == 0; }
  bool has(uint32_t index) const { return (pages >> index & 1) != 0; }
  uint32_t page_count() const { return std::popcount(pages); }
  uint32_t pages_before(uint32_t index) const { return std::popcount(pages & (page_bit(index) - 1)); }
};
static_assert(sizeof(Part) == 32);

}  // namespace wharf
