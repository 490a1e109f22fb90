// A line says where one group's parts are. A page is the image's, with its versions from each bundle applied
// in the order of their levels.
#pragma once

#include <array>
#include <span>

#include "store/extent_set.h"
#include "store/part.h"

namespace wharf {

inline constexpr uint32_t level_count = 4;

struct Line {
  uint64_t seal = 0;         // the checksum of the rest, seeded with the map's digest and the group's number
  uint32_t spent_bytes = 0;  // written as bundles since the image was
  uint32_t kept_bytes = 0;   // of versions that a rewrite could not have absorbed, because of snapshots
  Part image;
  std::array<Part, level_count> bundles;  // oldest first. Any may be empty

  uint64_t pages() const;  // a bit for each that any part has
  uint64_t bundle_bytes() const;
};
static_assert(sizeof(Line) == 176);

// The blocks of the parts. Bundles share blocks, but only with others of their zone.
ExtentSet blocks_of(std::span<const Line> lines, const Grid& grid);

}  // namespace wharf
