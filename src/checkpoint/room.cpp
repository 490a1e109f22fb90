#include "checkpoint/room.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/hooks.h"
#include "checkpoint/doubtful_blocks.h"
#include "checkpoint/headroom.h"
#include "checkpoint/load.h"
#include "checkpoint/quorum_room.h"
#include "checkpoint/reserve.h"

namespace wharf {
namespace {

constexpr uint32_t growth_share = 64;        // of the file, up to a zone
constexpr uint32_t recent_growth_share = 4;  // or of what it has grown by in this session
constexpr uint64_t unused_segments_max = 2;

// Whether a commit has asked for room that it has not got.
bool is_short(const RoomState& room) {
  return room.groups_wanted.load() > room.groups_covered.load() ||
         room.pages_wanted.load() > room.pages_covered.load();
}

// Runs `allocate`, which makes room for all that is wanted.
void cover(RoomState& room, const std::function<void()>& allocate) {
  const PageId pages = room.pages_wanted.load();
  const uint32_t groups = room.groups_wanted.load();
  allocate();
  room.groups_covered.raise(groups);
  room.pages_covered.raise(pages);
}

// The doubt is read after what is wanted, and a compaction does the reverse. Going around it may waste an image's room.
uint64_t blocks_to_allocate(const Region& region, Reserve reserve = Reserve::less_what_is_lent,
                            uint64_t more = 0) {
  const uint64_t needed = blocks_needed(region, reserve) + more;
  const Extent doubt = doubtful_blocks(region);
  if (doubt.count == 0 || needed <= doubt.first) return needed;
  if (is_truncate(doubt)) fail(Errc::busy, region.path(), "cannot grow while a compaction shortens it");
  reached("room.goes_around_doubt");
  return needed + doubt.count + grid_of(region).group_pages;
}

uint64_t blocks_of_a_group(const Region& region) {
  return grid_of(region).group_pages + 1;
}

uint64_t growth_step(const Region& region, uint64_t blocks) {
  const Grid grid = grid_of(region);
  const uint64_t grown = blocks - std::min(blocks, region->checkpoint.room.blocks_at_start.get());
  const uint64_t zone = grid.first_page(grid.zone_groups);
  if (region->checkpoint.room.growth_is_slow.get() != 0) return zone;
  // Commits get no further ahead of their checkpoints than about this.
  const uint64_t window = grid.blocks_for(region.header().checkpoint_bytes);
  return std::min(std::max(blocks / growth_share, std::min(grown / recent_growth_share, window)), zone);
}

// By fallocate, which never shortens the file: a late call that set the length could cut off a successor's
// blocks. A call that a compaction may have undone does not count.
void allocate_to(const Region& region, const FileSet& files, uint64_t blocks) {
  Atomic<uint64_t>& allocated = region->checkpoint.room.blocks_allocated;
  uint64_t synced_from = UINT64_MAX;
  for (uint64_t before; (before = allocated.load()) < blocks;) {
    const auto may_be_undone = [&, changes = region->checkpoint.doubt.key()] {
      const Pair now = region->checkpoint.doubt.load();
      return now.key != changes && Extent::unpack(now.value).first < blocks;
    };
    // One who lost the swap to another grower has synced all this already. In a crowd, more syncs would stall the sweep.
    const bool needs_sync = before < std::exchange(synced_from, before);
    needs_sync ? reached("room.before_allocate") : reached("room.lost_to_another_grower");
    files.main().allocate(before * region.page_bytes(), (blocks - before) * region.page_bytes());
    if (needs_sync) sync_allocation(region, files);
    reached("room.allocated");
    if (!may_be_undone()) allocated.compare_exchange(before, blocks);
    if (!may_be_undone()) continue;
    reached("room.allocation_undone");
    lower(allocated, before);
    synced_from = UINT64_MAX;
  }
}

// Tight steps move the root's end up, and the reserve with it. If that took the headroom's space before the log had it, each
// session would leave the next less headroom.
void allocate_after_log(const Region& region, const FileSet& files, uint64_t blocks) {
  if (is_disk_tight(region) && region->checkpoint.room.blocks_allocated.load() < blocks)
    Segments(region, files.side().log()).allocate_wanted();
  allocate_to(region, files, blocks);
}

// A file that has had to grow once will probably grow again, and each step costs a sync.
void allocate_needed(const Region& region, const FileSet& files, uint64_t more = 0) {
  RoomState& room = region->checkpoint.room;
  settle_doubt(region, files);
  cover(room, [&] {
    const uint64_t needed = blocks_to_allocate(region, Reserve::whole, more);
    // A new group may take the headroom's place, which the log must then no longer need.
    if (more != 0 || room.groups_wanted.load() > room.groups_covered.load())
      Segments(region, files.side().log()).secure_round();
    const bool has_grown = needed > room.blocks_at_start.get();
    if (has_grown && needed > room.blocks_allocated.load() && !is_disk_tight(region))
      region.errors().attempt("checkpoint.grow_file", [&] { grow_ahead(region, files); });
    allocate_after_log(region, files, needed);
    if (has_grown && needed + growth_step(region, needed) / 2 > room.blocks_allocated.load())
      room.growth_wanted.set(1);
  });
}

// In steps, since XFS refuses a range that is longer than its free space.
void fill_holes(const Region& region, const platform::File& file) {
  const Grid grid = grid_of(region);
  const uint64_t end = grid.offset_of_block(region->checkpoint.room.end.load());
  if (file.status().allocated >= end) return;
  const uint64_t step = grid.offset_of_block(grid.first_page(grid.zone_groups));
  for (uint64_t offset = 0; offset < end; offset += step) {
    file.allocate(offset, std::min(step, end - offset));
  }
}

std::set<uint32_t> new_groups(const Grid& grid, std::span<const PageId> created,
                              const HasGroupOf& has_group_of) {
  std::set<uint32_t> groups;
  for (const PageId page : created) groups.insert(grid.group_of(page));
  std::erase_if(groups, [&](uint32_t group) { return has_group_of(grid.first_page(group)); });
  return groups;
}

}  // namespace

// Nothing past the root's end is taken for allocated; see restore_reserve.
void recover_room(const Region& region, const platform::File& file, const Root& root) {
  RoomState& room = region->checkpoint.room;
  const uint64_t file_blocks = file.status().size / region.page_bytes();
  const PageId page_limit = std::max(room.pages_wanted.load(), root.page_limit);
  const uint32_t all = groups_below(grid_of(region), page_limit);
  const uint32_t groups = std::min<uint64_t>(uint64_t{root.used_groups} + room.groups_wanted.load(), all);
  room.pages_covered.store(page_limit);
  // The log's groups are overcounted, so they do not prove that there is no gap.
  room.groups_covered.store(root.used_groups < all ? std::min(groups, all - 1) : all);
  room.pages_wanted.store(page_limit);
  room.groups_wanted.store(groups);
  room.full_images.store(root.full_images);
  room.end.store(std::min<uint64_t>(root.end, file_blocks));
  room.blocks_allocated.store(room.end.load());
  room.blocks_at_start.set(std::min(file_blocks, blocks_needed(region)));
}

bool should_empty(const Log& log) {
  const Region& region = log.region();
  try {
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
  room.images_dropped.store(0);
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

bool has_reserve(const Region& region) {
  return region->checkpoint.room.blocks_allocated.load() >= blocks_to_allocate(region);
}

void restore_reserve(const Region& region, const FileSet& files) {
  settle_doubt(region, files);
  cover(region->checkpoint.room, [&] {
    if (has_reserve(region)) return;
    region.errors().attempt("checkpoint.reserve", [&] { fill_holes(region, files.main()); });
    allocate_after_log(region, files, blocks_to_allocate(region));
  });
}

bool is_covered(const Region& region, PageId id) {
  const RoomState& room = region->checkpoint.room;
  const PageId covered = pages_covered(room);
  return id < covered && std::min(room.groups_covered.load(), room.groups_wanted.load()) >=
                             groups_below(grid_of(region), covered) + room.images_dropped.load();
}

uint32_t pages_lacking_room(const Region& region, PageId id, const HasGroupOf& has_group_of) {
  const auto rest_of_group = [&] { return grid_of(region).group_pages - grid_of(region).index_of(id); };
  if (is_past_quorums_room(region, id)) return rest_of_group();
  const RoomState& room = region->checkpoint.room;
  if (!is_short(room) || is_covered(region, id)) return 0;
  const PageId covered = pages_covered(room);
  if ((id < covered || covered >= grid_of(region).group_pages) && has_group_of(id)) return 0;
  reached("room.gap_passed_over");
  return rest_of_group();
}

// A group got room for a whole image with its first page, unless the database was smaller than that.
void make_room_for_pages(const Region& region, const FileSet& files, std::span<const PageId> created,
                         const HasGroupOf& has_group_of) {
  const Grid grid = grid_of(region);
  RoomState& room = region->checkpoint.room;
  const PageId last = std::ranges::max(created);
  if (is_covered(region, last)) return;

  const std::set<uint32_t> groups = new_groups(grid, created, has_group_of);
  const PageId covered = pages_covered(room);
  const bool has_room_in_group = covered >= grid.group_pages;
  if (groups.empty() && (last < covered || (is_short(room) && has_room_in_group)))
    return void(room.pages_wanted.raise(last + 1));

  if (is_short(room)) allocate_needed(region, files);  // or each refusal would add to what is wanted
  room.pages_wanted.raise(last + 1);
  uint32_t before = 0, after = 0;
  do {
    before = room.groups_wanted.load();
    after = std::min<uint64_t>(before + groups.size(),
                               groups_below(grid, room.pages_wanted.load()) + room.images_dropped.load());
  } while (!room.groups_wanted.compare_exchange(before, after));
  allocate_needed(region, files);
}

bool has_room_for_another_group(const Region& region) {
  return region->checkpoint.room.blocks_allocated.load() >=
         blocks_needed(region, Reserve::whole) + blocks_of_a_group(region);
}

// A compaction is about to give room back, and need not be waited for.
void make_room_for_another_group(const Region& region, const FileSet& files) {
  if (doubtful_blocks(region).count == 0) allocate_needed(region, files, blocks_of_a_group(region));
}

bool try_take_from_reserve(const Region& region, const FileSet& files, std::span<const PageId> created,
                           const HasGroupOf& has_group_of) {
  const Grid grid = grid_of(region);
  RoomState& room = region->checkpoint.room;
  const PageId limit = std::max(pages_covered(room), std::ranges::max(created) + 1);
  const uint32_t before = room.groups_covered.load();
  const uint32_t after = std::min<uint64_t>(before + new_groups(grid, created, has_group_of).size(),
                                            groups_below(grid, limit) + room.images_dropped.load());
  const uint32_t full_images = room.full_images.load();
  const uint64_t needed = blocks_needed(grid, full_images, room.end.load(), after, limit, UINT64_MAX);
  // A session that could not get its whole reserve has counted none of it.
  if (doubtful_blocks(region).count != 0 ||
      caught([&] { allocate_after_log(region, files, needed); }, Errc::no_space))
    return false;
  if (needed > room.blocks_allocated.load() || doubtful_blocks(region).count != 0 ||
      !room.groups_covered.compare_exchange(before, std::max(before, after)))
    return false;
  room.groups_wanted.raise(after);
  room.pages_wanted.raise(limit);
  room.pages_covered.raise(limit);
  return reached("room.taken_for_an_erase"), true;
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
  if (doubtful_blocks(region).count != 0) return;
  const uint64_t needed = blocks_needed(region, Reserve::whole);
  allocate_to(region, files, needed + growth_step(region, needed));
}

uint32_t groups_per_tight_step(const Region& region) {
  return tight_groups(grid_of(region), region->checkpoint.room.groups_covered.load());
}

void note_published_images(const Region& region, const Root& root) {
  region->checkpoint.room.full_images.raise(root.full_images);
}

void note_dropped_images(const Region& region, uint32_t count) {
  region->checkpoint.room.images_dropped.fetch_add(count);
}

}  // namespace wharf
