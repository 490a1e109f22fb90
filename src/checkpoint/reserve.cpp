#include "checkpoint/reserve.h"

#include <algorithm>

#include "base/hooks.h"
#include "files/marks.h"
#include "store/root.h"
#include "store/root_writer.h"

namespace wharf {
namespace {

constexpr uint32_t reserve_share = 64;                   // of the groups, up to a zone
constexpr platform::Nanos slow_sync = platform::second;  // after which it grows by a zone

}  // namespace

uint32_t groups_below(const Grid& grid, PageId page_limit) {
  return grid.group_of(page_limit - 1) + 1;
}

// A late caller can raise what is covered past what a compaction has left wanted.
PageId pages_covered(const RoomState& room) {
  return std::min(room.pages_covered.load(), room.pages_wanted.load());
}

uint32_t tight_groups(const Grid& grid, uint32_t groups) {
  return std::clamp(groups / reserve_share, 1U, grid.zone_groups);
}

// A group's share of its map is less than a block. However much is `lent`, a tight step of one group still has room.
uint64_t blocks_needed(const Grid& grid, uint32_t full_images, uint64_t end, uint32_t groups,
                       PageId page_limit, uint64_t lent) {
  const uint64_t image = std::min(page_limit, grid.group_pages);
  const uint32_t tight = tight_groups(grid, groups);
  const uint64_t stored = end + (groups - std::min(groups, full_images)) * (image + 1);
  const uint64_t metadata_blocks = metadata_blocks_max(grid, groups_below(grid, page_limit), stored, tight);
  const uint64_t least =
      2 * image + metadata_blocks;  // metadata blocks may split one hole that an image needed
  const uint64_t more = (tight - 1) * image + paused_writers * std::max(image, metadata_blocks);
  return stored + least + more - std::min(more, lent);
}

// An image is counted only after the end that covers it, so reading them in this order cannot ask for too little.
uint64_t blocks_needed(const Region& region, Reserve reserve) {
  const RoomState& room = region->checkpoint.room;
  const uint32_t full_images = room.full_images.load();
  const uint64_t end = room.end.load();
  const uint32_t groups = room.groups_wanted.load();
  return blocks_needed(grid_of(region), full_images, end, groups, room.pages_wanted.load(),
                       reserve == Reserve::whole ? 0 : room.reserve_lent.get());
}

// Through the reader, so that the writers still hear of a failed write of theirs. One may be reported here, and is
// then theirs to answer: the first opener has stored all that the file held before (store_whole_file).
void sync_allocation(const Region& region, const FileSet& files) {
  // As a rule the last session left the reserve allocated, and the in-use mark has synced that.
  if (space_digest(files.main()) == region->marks.synced_space.load() && region->checkpoint.doubt.key() == 0)
    return reached("room.was_allocated");
  const platform::Nanos began = platform::now();
  if (!succeeds([&] { files.main_reader().sync(); })) files.main_reader().sync();
  region->checkpoint.room.growth_is_slow.set(platform::now() - began >= slow_sync ? 1 : 0);
}

}  // namespace wharf
