#include "checkpoint/room.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/hooks.h"
#include "checkpoint/load.h"
#include "store/root_writer.h"

namespace wharf {
namespace {

constexpr uint32_t paused_writers = 3;       // each may hold an extent of the reserve
constexpr uint32_t reserve_share = 64;       // of the groups, up to a zone
constexpr uint32_t growth_share = 64;        // of the file, up to a zone
constexpr uint32_t recent_growth_share = 4;  // or of what it has grown by in this session
constexpr uint32_t small_gap_share = 8;
constexpr uint64_t unused_segments_max = 2;

uint32_t groups_below(const Grid& grid, PageId page_limit) {
  return grid.group_of(page_limit - 1) + 1;
}

// Page numbers can be reserved and never used. If few groups are empty for that, they get room too, so that
// reusing a free page needs none.
uint32_t groups_to_cover(const Grid& grid, PageId page_limit, uint64_t with_pages) {
  const uint32_t all = groups_below(grid, page_limit);
  return with_pages + with_pages / small_gap_share >= all ? all : with_pages;
}

uint32_t tight_groups(const Grid& grid, uint32_t groups) {
  return std::clamp(groups / reserve_share, 1U, grid.zone_groups);
}

// An image is counted only after the end that covers it, so reading them in this order cannot ask for too
// little. A group's share of its map is less than a block.
uint64_t blocks_needed(const Region& region) {
  const Grid grid = grid_of(region);
  const RoomState& room = region->checkpoint.room;
  const uint32_t full_images = room.full_images.load();
  const uint64_t end = room.end.load();
  const uint32_t groups = room.groups_wanted.load();
  const PageId page_limit = room.pages_wanted.load();
  const uint64_t image = std::min(page_limit, grid.group_pages);
  const uint32_t tight = tight_groups(grid, groups);
  const uint64_t stored = end + (groups - std::min(groups, full_images)) * (image + 1);
  const uint64_t sheets = sheet_blocks_max(grid, groups_below(grid, page_limit), stored, tight);
  // Sheets may split one hole that an image needed.
  return stored + (tight + 1) * image + sheets + paused_writers * std::max(image, sheets);
}

uint64_t growth_step(const Region& region, uint64_t blocks) {
  const Grid grid = grid_of(region);
  const uint64_t grown = blocks - std::min(blocks, region->checkpoint.room.blocks_at_start.get());
  return std::min<uint64_t>(std::max(blocks / growth_share, grown / recent_growth_share),
                            grid.first_page(grid.zone_groups));
}

// By fallocate, which never shortens the file: a late call that set the length could cut off a successor's
// blocks. The word is swapped, not raised, so that a call from before a compaction does not count.
void allocate_to(const Region& region, const FileSet& files, uint64_t blocks) {
  Atomic<uint64_t>& allocated = region->checkpoint.room.blocks_allocated;
  bool is_synced = false;  // one who lost the swap to another grower has little to add
  for (uint64_t before; (before = allocated.load()) < blocks; allocated.compare_exchange(before, blocks)) {
    reached("room.before_allocate");
    region.check_exactly();
    files.main().allocate(before * region.page_bytes(), (blocks - before) * region.page_bytes());
    if (std::exchange(is_synced, true)) continue;
    // Through the reader, so that the writers still hear of a failed write of theirs. One may be reported here.
    if (!succeeds([&] { files.main_reader().sync(); })) files.main_reader().sync();
  }
}

// A file that has had to grow once will probably grow again, and each step costs a sync.
void allocate_needed(const Region& region, const FileSet& files) {
  RoomState& room = region->checkpoint.room;
  const uint64_t needed = blocks_needed(region);
  const bool has_grown = needed > room.blocks_at_start.get();
  if (has_grown && needed > room.blocks_allocated.load() && !is_window_narrowed(region))
    succeeds([&] { grow_ahead(region, files); });
  allocate_to(region, files, needed);
  if (has_grown && needed + growth_step(region, needed) / 2 > room.blocks_allocated.load())
    room.growth_wanted.set(1);
}

// In steps, since XFS refuses a range that is longer than its free space.
void fill_holes(const Region& region, const platform::File& file) {
  const Grid grid = grid_of(region);
  const uint64_t end = grid.offset_of_block(region->checkpoint.room.end.load());
  if (file.status().allocated >= end) return;
  const uint64_t step = grid.offset_of_block(grid.first_page(grid.zone_groups));
  for (uint64_t offset = 0; offset < end; offset += step) {
    region.check_exactly();
    file.allocate(offset, std::min(step, end - offset));
  }
}

// False if it was no higher.
template <class Word>
bool lower(Atomic<Word>& word, Word value) {
  for (Word seen; (seen = word.load()) > value;) {
    if (word.compare_exchange(seen, value)) return true;
  }
  return false;
}

}  // namespace

// Nothing past the root's end is taken for allocated; see restore_reserve.
void recover_room(const Region& region, const platform::File& file, const Root& root) {
  RoomState& room = region->checkpoint.room;
  const uint64_t file_blocks = file.status().size / region.page_bytes();
  const PageId page_limit = std::max(room.pages_wanted.load(), root.page_limit);
  const uint32_t groups =
      groups_to_cover(grid_of(region), page_limit, uint64_t{root.used_groups} + room.groups_wanted.load());
  room.pages_covered.store(page_limit);
  room.groups_covered.store(groups);
  room.pages_wanted.store(page_limit);
  room.groups_wanted.store(groups);
  room.full_images.store(root.full_images);
  room.end.store(std::min<uint64_t>(root.end, file_blocks));
  room.blocks_allocated.store(room.end.load());
  room.blocks_at_start.set(file_blocks);
}

bool should_empty(const Log& log) {
  const Region& region = log.region();
  try {
    region.allocate_staging(0);
    if (!log.segments().can_open_for_commits()) return true;
  } catch (const Error& error) {
    if (error.code() != Errc::no_space) throw;
    return true;
  }
  const uint64_t segment_bytes = region.header().segment_bytes;
  const std::vector<Span> spans = log.spans(log.reset().horizon_position(), region->flush.durable.load());
  uint64_t used = 0;
  for (const Span& span : spans) used += offset_of(span.end);
  return spans.size() * segment_bytes - used > std::max(used, unused_segments_max * segment_bytes);
}

// A commit may have gone by the words as they were. After the fence it is either in the page count, or starts
// again.
void lower_room(const Region& region, const Root& root, const std::function<PageId()>& page_count) {
  const Grid grid = grid_of(region);
  RoomState& room = region->checkpoint.room;
  const PageId limit = std::max(page_count(), root.page_limit);
  lower(room.pages_covered, limit);
  lower(room.groups_covered, groups_below(grid, limit));
  const bool fewer_pages = lower(room.pages_wanted, limit);
  const bool fewer_groups = lower(room.groups_wanted, groups_below(grid, limit));
  room.full_images.store(root.full_images);
  room.end.store(root.end);
  reached("room.lowered");
  fence_committers(region);
  const PageId now = page_count();
  if (fewer_pages) room.pages_wanted.raise(now);
  if (fewer_groups) room.groups_wanted.raise(groups_below(grid, now));
  room.growth_wanted.set(0);
  room.blocks_at_start.set(blocks_needed(region));
}

uint64_t blocks_to_keep(const Region& region, const Root& root) {
  return std::max<uint64_t>(root.end, blocks_needed(region));
}

void release_room(const Region& region, const FileSet& files, uint64_t first,
                  const std::function<void()>& release) {
  Atomic<uint64_t>& allocated = region->checkpoint.room.blocks_allocated;
  lower(allocated, first);
  release();
  lower(allocated, first);
  succeeds([&] { allocate_to(region, files, blocks_needed(region)); });  // or the next to need it says so
}

void restore_reserve(const Region& region, const FileSet& files) {
  if (region->checkpoint.room.blocks_allocated.load() >= blocks_needed(region)) return;
  succeeds([&] { fill_holes(region, files.main()); });
  allocate_to(region, files, blocks_needed(region));
}

// Below a wide gap in the page numbers, it is not known which groups have pages. Then each that a commit
// creates a page in is taken for new, but for the highest.
void make_room_for_pages(const Region& region, const FileSet& files, std::span<const PageId> created) {
  const Grid grid = grid_of(region);
  RoomState& room = region->checkpoint.room;
  const PageId page_limit = std::ranges::max(created) + 1;
  const PageId covered = room.pages_covered.load();
  // A late caller can raise what is covered past what a compaction has left wanted.
  if (page_limit <= std::min(covered, room.pages_wanted.load()) &&
      room.groups_covered.load() >= groups_below(grid, covered))
    return;

  std::set<uint32_t> new_groups;
  for (const PageId page : created) new_groups.insert(grid.group_of(page));
  new_groups.erase(grid.group_of(covered - 1));
  room.pages_wanted.raise(page_limit);
  uint32_t before = 0, groups = 0;
  do {
    before = room.groups_wanted.load();
    groups = groups_to_cover(grid, room.pages_wanted.load(), before + new_groups.size());
  } while (!room.groups_wanted.compare_exchange(before, groups));
  allocate_needed(region, files);
  room.pages_covered.raise(page_limit);
  room.groups_covered.raise(groups);
}

void make_room_for_blocks(const Region& region, const FileSet& files, uint32_t end, bool tight) {
  region->checkpoint.room.end.raise(end);
  tight ? allocate_to(region, files, end) : allocate_needed(region, files);
}

bool should_grow_ahead(const Region& region) {
  return region->checkpoint.room.growth_wanted.get() != 0;
}

void grow_ahead(const Region& region, const FileSet& files) {
  region->checkpoint.room.growth_wanted.set(0);
  const uint64_t needed = blocks_needed(region);
  allocate_to(region, files, needed + growth_step(region, needed));
}

uint32_t groups_per_tight_piece(const Region& region) {
  return tight_groups(grid_of(region), region->checkpoint.room.groups_covered.load());
}

void note_published_images(const Region& region, const Root& root) {
  region->checkpoint.room.full_images.raise(root.full_images);
}

}  // namespace wharf
