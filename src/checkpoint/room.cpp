#include "checkpoint/room.h"

#include "base/hooks.h"

namespace wharf {
namespace {

constexpr uint32_t pieces_in_reserve = 4;  // one to be made, and three whose writers are paused
constexpr uint32_t free_extents_per_zone =
    32;  // more make a larger root, which eats into the room of those three
constexpr uint32_t growth_share = 64;

// A group's share of its map is less than a block.
uint64_t blocks_past_end(const Grid& grid, PageId page_limit, uint32_t full_images) {
  const uint64_t groups = grid.group_of(page_limit - 1) + 1;
  const uint64_t zones = grid.zone_of(groups - 1) + 1;
  const uint64_t image = std::min(page_limit, grid.group_pages);
  const uint64_t map = grid.blocks_for(std::min<uint64_t>(groups, grid.zone_groups) * sizeof(Line));
  const uint64_t root = root_blocks(grid, zones, zones * free_extents_per_zone);
  return (groups - std::min<uint64_t>(groups, full_images)) * (image + 1) +
         pieces_in_reserve * (image + map + root);
}

// An image is counted only after the end that covers it, so reading them in this order cannot ask for too
// little.
uint64_t blocks_needed(const Region& region) {
  const RoomState& room = region->checkpoint.room;
  const uint32_t full_images = room.full_images.load();
  return room.end.load() + blocks_past_end(grid_of(region), room.pages_wanted.load(), full_images);
}

// By fallocate, which never shortens the file: a late call that set the length could cut off a successor's
// blocks. It allocates ahead, so that few pay for the call, but does not fail for lack of that.
void allocate_to(const Region& region, const platform::File& file, uint64_t blocks) {
  Atomic<uint64_t>& allocated = region->checkpoint.room.blocks_allocated;
  const uint64_t before = allocated.load();
  if (blocks <= before) return;
  const auto allocate = [&](uint64_t end) {
    reached("room.before_allocate");
    region.check_exactly();
    file.allocate(before * region.page_bytes(), (end - before) * region.page_bytes());
    allocated.raise(end);
  };
  // Not at a session's first call, or each session would add to a file that is long enough.
  const uint64_t ahead = before == 0 ? 0 : blocks / growth_share;
  try {
    allocate(blocks + ahead);
  } catch (const Error& error) {
    if (error.code() != Errc::no_space || ahead == 0) throw;
    allocate(blocks);
  }
}

}  // namespace

void recover_room(const Region& region, const platform::File& file, const Root& root) {
  RoomState& room = region->checkpoint.room;
  room.pages_wanted.raise(root.page_limit);
  room.pages_covered.store(room.pages_wanted.load());
  room.end.store(std::min<uint64_t>(root.end, file.status().size / region.page_bytes()));
  room.full_images.store(root.full_images);
}

void make_room_for_pages(const Region& region, const platform::File& file, PageId page_limit) {
  RoomState& room = region->checkpoint.room;
  if (page_limit <= room.pages_covered.load()) return;
  room.pages_wanted.raise(page_limit);
  allocate_to(region, file, blocks_needed(region));
  room.pages_covered.raise(page_limit);
}

void make_room_for_blocks(const Region& region, const platform::File& file, uint32_t end, bool tight) {
  region->checkpoint.room.end.raise(end);
  allocate_to(region, file, tight ? end : blocks_needed(region));
}

void note_published_images(const Region& region, const Root& root) {
  region->checkpoint.room.full_images.raise(root.full_images);
}

}  // namespace wharf
