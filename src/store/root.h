// A root says where everything in the main file is, and how much of the log that holds.
//
// Its first section is the header and the zones, which is all that readers need. The second is the free
// extents. It is stored twice over, since damage here would lose everything. Every block below `end` is in
// exactly one of: block 0, the root, a map, an image, a zone's bundles, and the free extents.
#pragma once

#include <optional>

#include "log/root_ref.h"
#include "store/map.h"

namespace wharf {

inline Grid grid_of(const Region& region) {
  return {region.page_bytes(), region.header().segment_bytes};
}

struct RootHeader {
  static constexpr uint64_t magic_number = 0x6F6F'5266'7261'6857;  // "WharfRoo"

  uint64_t magic = magic_number;
  uint64_t database_id = 0;
  uint64_t serial = 0;
  // Groups below the cursor are as of the target, and the others as of the horizon. Between sweeps those are
  // equal.
  LogPosition horizon{};
  LogPosition target{};
  uint32_t cursor = 0;
  uint16_t level = 0;  // that the sweep is writing in the cursor's zone
  uint16_t purging =
      0;  // whether this sweep, or the last, merges every zone that keeps versions for snapshots
  LogPosition expired_below{};  // versions are no longer kept for older snapshots
  uint32_t end = 0;             // in blocks
  PageId page_limit = 0;        // above every page that is stored
  uint32_t full_images = 0;     // groups whose image has every page; see checkpoint/room.h
  uint32_t used_groups = 0;     // those that have any page
  // These are filled in as it is encoded.
  uint32_t zone_count = 0;
  uint32_t free_count = 0;
  uint64_t free_checksum = 0;
};
static_assert(sizeof(RootHeader) == 88);

struct Root : RootHeader {
  std::vector<Zone> zones;
  std::vector<Extent> free;

  // The main file has the group's changes before this, and the log has the rest.
  LogPosition floor_of(uint32_t group) const { return group < cursor ? target : horizon; }
  Zone zone(uint32_t index) const { return index < zones.size() ? zones[index] : Zone{}; }
  // For a root that a close left. The log before `floor` is gone, and had no commit that the root lacks.
  void start_at(LogPosition floor);
};

// For both copies.
uint32_t root_blocks(const Grid& grid, uint64_t zones, uint64_t free_extents);
// Puts in `out` what is to be written to `blocks`, which are enough.
RootRef encode_root(const Root& root, const Grid& grid, Extent blocks, Buffer& out);

enum class Sections { first, both };
// Nullopt if neither copy is that root.
std::optional<Root> read_root(const platform::File& file, const Grid& grid, const RootRef& ref,
                              Sections sections);
[[noreturn]] void fail_root_damaged(const std::string& path);

}  // namespace wharf
