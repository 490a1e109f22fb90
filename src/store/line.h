// A line says where one group's parts are.
//
// A page's newest state is the image's, with its versions from each bundle applied in the order of their
// levels. States older than the image's are in the *past*, which only old snapshots read. It has a bundle's
// form, but a page's versions go newest first, and lead back from the image.
#pragma once

#include <array>
#include <span>

#include "store/extent_set.h"
#include "store/part.h"

namespace wharf {

inline constexpr uint32_t level_count = 4;

struct Line {
  static constexpr uint32_t credit_max = INT32_MAX;

  uint64_t seal = 0;         // the checksum of the rest, seeded with its leaf's digest and the group's number
  uint32_t spent_bytes = 0;  // written as bundles since the image was
  // These two are the map's to set. A zone's first lines hold its credits, one for each level.
  uint32_t credit : 31 = 0;
  uint32_t lost : 1 = 0;  // damage once took both copies of the line, so parts may be missing
  Part image;
  std::array<Part, level_count> bundles;  // oldest first. Any may be empty
  Part past;                              // its `newest` is the image's: later snapshots do not need it

  uint64_t pages() const;  // a bit for each that any part has
  uint64_t bundle_bytes() const;
  uint64_t kept_bytes() const { return past.place.bytes(); }  // only for snapshots
  LogPosition newest() const;                                 // the highest stamp in its parts
};
static_assert(sizeof(Line) == 208);

// The blocks of the parts. Bundles share blocks, but only with others of their zone.
ExtentSet blocks_of(std::span<const Line> lines, const Grid& grid);

}  // namespace wharf
