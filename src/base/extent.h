#pragma once

#include <cstdint>

namespace wharf {

// Consecutive blocks of the main file. A block is as large as a page.
struct Extent {
  uint32_t first = 0;
  uint32_t count = 0;

  uint64_t end() const { return uint64_t{first} + count; }
  bool operator==(const Extent&) const = default;

  // As one shared word holds it.
  static Extent unpack(uint64_t word) {
    return {static_cast<uint32_t>(word >> 32), static_cast<uint32_t>(word)};
  }
  uint64_t pack() const { return uint64_t{first} << 32 | count; }
};

// The two blocks of the main file that hold the same metadata block (store/metadata_block.h).
struct Copies {
  uint32_t first = 0;
  uint32_t second = 0;

  bool operator==(const Copies&) const = default;

  static Copies unpack(uint64_t word) {
    return {static_cast<uint32_t>(word >> 32), static_cast<uint32_t>(word)};
  }
  uint64_t pack() const { return uint64_t{first} << 32 | second; }
};

}  // namespace wharf
