// A root says where everything in the main file is, and how much of the log that holds. It is one metadata block: the
// header below, the loose extents (store/free_space.h), zeros, and the top of the delta buffers.
//
// Every block below `end` is in exactly one of: block 0, a metadata block, an image, a zone's bundles, a delta run, and the free
// blocks. docs/internals/main-file.md explains the whole.
#pragma once

#include <optional>

#include "log/root_ref.h"
#include "store/delta_buffers.h"
#include "store/map.h"

namespace wharf {

inline Grid grid_of(const Region& region) {
  return {region.page_bytes(), region.header().segment_bytes};
}

// A later change to the format takes a bit of RootHeader::features. No root without that bit may lead to
// a block that needs it, so an older release never meets such a block.
inline constexpr uint64_t feed_feature = 1;  // the pages may hold a feed, which every writer must keep up
inline constexpr uint64_t delta_buffers_feature =
    2;  // the root ends with the top of the delta buffers, and some are in use
inline constexpr uint64_t mirror_serials_feature = 4;  // a mirror counts only if it bears this root's serial
inline constexpr uint64_t nonces_feature = 8;          // the pages may hold the tree of tree/nonces.h
inline constexpr uint64_t known_features =
    nonces_feature | feed_feature | delta_buffers_feature | mirror_serials_feature;

struct RootHeader {
  static constexpr uint64_t magic_number = 0x6F6F'5266'7261'6857;  // "WharfRoo"

  uint64_t magic = magic_number;
  uint64_t database_id = 0;
  uint64_t serial = 0;
  uint64_t features = 0;  // what follows means nothing to a release that lacks one of these
  // Groups below the cursor are as of the target, and the others as of the horizon. Between sweeps those are
  // equal.
  LogPosition horizon{};
  LogPosition target{};
  uint32_t cursor = 0;
  uint16_t level = 0;           // that the sweep is writing in the cursor's zone
  uint16_t purging = 0;         // how many sweeps, from this one on, rewrite every group that has a past
  LogPosition expired_below{};  // versions are no longer kept for older snapshots
  uint32_t end = 0;             // in blocks
  PageId page_limit = 0;        // above every page that is stored
  uint32_t full_images = 0;     // groups whose image has every page; see checkpoint/room.h
  uint32_t used_groups = 0;     // those that have any page
  TreeTop map;
  TreeTop bitmap;
  uint32_t loose_count = 0;  // filled in as it is encoded
  uint32_t reserved = 0;
};
static_assert(sizeof(RootHeader) == 168);

struct Root : RootHeader {
  std::vector<Extent> loose;
  TreeTop delta_buffers{};

  // The main file has the group's changes before this, and the log has the rest.
  LogPosition floor_of(uint32_t group) const { return group < cursor ? target : horizon; }
  bool has_inside(Extent blocks) const { return blocks.first > 0 && blocks.end() <= end; }
  // A file that was cut short can still be read, but not changed.
  bool fits_in(const platform::File& file, const Grid& grid) const {
    return grid.offset_of_block(end) <= file.status().size;
  }
  // For a root that a close left. The log before `floor` is gone, and had no commit that the root lacks.
  void start_at(LogPosition floor);
};

inline size_t loose_extents_max(const Grid& grid) {
  return (grid.page_bytes - sizeof(RootHeader) - sizeof(TreeTop)) / sizeof(Extent);
}

std::vector<char> encode_root(const Root& root, const Grid& grid);

// Nullopt if neither copy is that root. Errc::incompatible if it has a feature that this release lacks.
std::optional<Root> read_root(const platform::File& file, const Grid& grid, const RootRef& ref);
[[noreturn]] void fail_root_damaged(const std::string& path);

}  // namespace wharf
