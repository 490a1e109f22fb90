// The root, the map and the free bitmap are made of *metadata blocks*. A metadata block is one block, and is stored twice,
// since its loss would cost far more than its own bytes. Any two free blocks will do that do not share a
// physical sector, so metadata blocks can be written however scattered the free space is.
#pragma once

#include <functional>

#include "base/extent.h"
#include "base/grid.h"
#include "platform/file.h"

namespace wharf {

inline constexpr uint32_t physical_sector_bytes = 4096;

struct MetadataRef {
  Copies copies;
  uint64_t digest = 0;
  // Two figures that let a search skip the metadata block. The map and the bitmap each say what they mean in a leaf.
  // In an metadata block they are the highest and the sum of its references', and `most` is UINT64_MAX above a lost one.
  uint64_t most = 0;
  uint64_t total = 0;

  // A reference with no copies stands for a metadata block of zeros, or else for one that damage took.
  static constexpr MetadataRef lost() { return {.digest = 1}; }
  bool is_stored() const { return copies.first != 0; }
  bool is_empty() const { return !is_stored() && digest == 0; }
};
static_assert(sizeof(MetadataRef) == 32);

inline bool share_a_sector(const Grid& grid, uint32_t one, uint32_t other) {
  return grid.offset_of_block(one) / physical_sector_bytes ==
         grid.offset_of_block(other) / physical_sector_bytes;
}

enum class SoundCopy { first, second, none };

// Reads from `offset` in a metadata block until `is_sound` accepts what is in `into`: each copy twice, since a read
// can go wrong where the disk is right. If none is sound and one cannot be read, it throws that error: the
// metadata block may only be out of reach, and must not be given up for lost.
SoundCopy read_metadata_block(const platform::File& file, const Grid& grid, Copies copies, size_t offset,
                              MutableBytes into, const std::function<bool()>& is_sound);

// Whether both can be read, and are the same.
bool copies_agree(const platform::File& file, const Grid& grid, Copies copies);

}  // namespace wharf
