// A zone's map has a line for each of its groups, up to the last that has pages. A line says where the
// group's parts are. A page is the image's, with its versions from each bundle applied in the order of their
// levels.
#pragma once

#include <array>
#include <vector>

#include "base/buffer.h"
#include "platform/file.h"
#include "store/line.h"

namespace wharf {

// A root's entry for one zone.
struct Zone {
  Place map;
  uint64_t digest = 0;
  LogPosition newest{};  // the highest stamp in the zone
  uint64_t kept_bytes = 0;
  std::array<uint32_t, level_count> credits{};  // see checkpoint/merge_policy.h

  uint32_t line_count() const { return map.bytes() / sizeof(Line); }
};
static_assert(sizeof(Zone) == 48);

// Puts the map in `out`, and brings `zone` up to date but for its place.
void encode_map(std::span<const Line> lines, uint32_t first_group, Zone& zone, Buffer& out);
bool is_sealed_for(const Line& line, const Zone& zone, uint32_t group);

struct ZoneMap {
  // A line that fails its seal comes back empty, so its pages read as damaged and its blocks are never
  // reused.
  ZoneMap(const platform::File& file, const Zone& zone, uint32_t first_group);

  std::vector<Line> lines;
  uint32_t damaged_lines = 0;
};

}  // namespace wharf
