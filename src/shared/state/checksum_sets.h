// The shared state of read/sector_checksums.h. See shared/layout.h. All of it is hints.
#pragma once

#include "shared/state/words.h"

namespace wharf {

struct alignas(128) ChecksumState {
  static constexpr uint64_t area_bytes_max = uint64_t{2}
                                             << 30;  // half for checksum sets, and half for patches
  static constexpr uint64_t huge_page_bytes = 2 << 20;

  std::array<Atomic<bool>, area_bytes_max / huge_page_bytes> is_huge;
  Atomic<uint64_t> patch_bytes;  // so far
  Counter uses;                  // a sample of them, since the area was last given back
};

}  // namespace wharf
