// What a sweep merges and rewrites as it passes. This is all policy: any answers give a right file.
//
// A zone's bundles of one level are a *run*. A sweep writes one level in each zone, and what it writes there
// takes in the runs of that level and above. Only deltas that a rewrite would absorb count towards one, so a
// long snapshot postpones rewrites with no rule of its own.
#pragma once

#include "store/map.h"

namespace wharf {

struct ZoneSizes {
  std::array<uint64_t, level_count> run_bytes{};
  uint64_t page_bytes = 0;  // of all its pages, as images
  uint64_t absorbable_bytes = 0;
};

// Of the line's bundles, what a rewrite would leave in a bundle because of the snapshots from `oldest` on.
uint64_t bytes_held(const Line& line, LogPosition oldest);
ZoneSizes measure_zone(std::span<const Line> lines, const Grid& grid, LogPosition oldest_snapshot);

// While a level is unused, that. Then all runs gain credit alike, and the first whose credit reaches its size
// is merged with the newer ones: so a run is copied only once the newer ones have cost as much. `noise` keeps
// zones of one size from all making their large merges in one sweep.
uint32_t choose_level(const ZoneSizes& zone, std::array<uint32_t, level_count>& credits, uint64_t noise);

struct GroupSizes {
  uint64_t page_bytes = 0;
  uint64_t absorbable_bytes = 0;
  uint64_t spent_bytes = 0;  // on bundles since its image, with the one that it would write now
};

// `crowded` says that the zone's runs had outgrown their share.
bool is_crowded(const ZoneSizes& zone);
bool should_rewrite(const GroupSizes& group, uint32_t level, bool crowded);

}  // namespace wharf
