#include "checkpoint/room.h"

#include <algorithm>
#include <bit>
#include <set>
#include <utility>

#include "base/hooks.h"
#include "checkpoint/load.h"
#include "files/file_header.h"
#include "files/marks.h"
#include "shared/node.h"
#include "store/root_writer.h"

namespace wharf {
namespace {

constexpr uint32_t paused_writers = 3;                   // each may hold an extent of the reserve
constexpr uint32_t reserve_share = 64;                   // of the groups, up to a zone
constexpr uint32_t growth_share = 64;                    // of the file, up to a zone
constexpr uint32_t recent_growth_share = 4;              // or of what it has grown by in this session
constexpr platform::Nanos slow_sync = platform::second;  // after which it grows by a zone
constexpr uint64_t unused_segments_max = 2;
constexpr uint64_t roomy_disk_bytes = 16 << 20;
constexpr uint64_t unshared_bytes_max = 128 << 20;  // a commit waits for the copy, and so do reads
constexpr uint64_t bytes_for_a_name = 512 << 10;    // left free for the rename of a new file
constexpr uint64_t standbys_segments = 6;           // whole ones, which its log may be unable to give back
constexpr uint64_t overhead_share = 16;  // of new blocks: for maps, sheets, the reserve, and growing ahead

uint32_t groups_below(const Grid& grid, PageId page_limit) {
  return grid.group_of(page_limit - 1) + 1;
}

// A late caller can raise what is covered past what a compaction has left wanted.
PageId pages_covered(const RoomState& room) {
  return std::min(room.pages_covered.load(), room.pages_wanted.load());
}

// Whether that page and all below it have room, in gaps too.
bool is_covered(const Region& region, PageId id) {
  const RoomState& room = region->checkpoint.room;
  const PageId covered = pages_covered(room);
  return id < covered && std::min(room.groups_covered.load(), room.groups_wanted.load()) >=
                             groups_below(grid_of(region), covered) + room.images_dropped.load();
}

// Whether a commit has asked for room that it has not got.
bool is_short(const RoomState& room) {
  return room.groups_wanted.load() > room.groups_covered.load() ||
         room.pages_wanted.load() > room.pages_covered.load();
}

// A group that has been begun has its room on every host, unless the database is smaller than that. An erase may have as much
// more as a full standby can take from its reserve.
bool is_past_quorums_room(const Region& region, PageId id, bool is_for_erase = false) {
  const uint64_t pages_max = region->node.quorum_pages_max.get();
  if (pages_max == 0 || id < pages_max || !awaits_relay(region)) return false;
  const Grid grid = grid_of(region);
  if (is_for_erase && id - pages_max < std::min<uint64_t>(pages_max, grid.first_page(paused_writers - 1)))
    return false;
  const PageId wanted = region->checkpoint.room.pages_wanted.load();
  return wanted < grid.group_pages ? id >= wanted : grid.group_of(id) >= groups_below(grid, wanted);
}

// Runs `allocate`, which makes room for all that is wanted.
void cover(RoomState& room, const std::function<void()>& allocate) {
  const PageId pages = room.pages_wanted.load();
  const uint32_t groups = room.groups_wanted.load();
  allocate();
  room.groups_covered.raise(groups);
  room.pages_covered.raise(pages);
}

uint32_t tight_groups(const Grid& grid, uint32_t groups) {
  return std::clamp(groups / reserve_share, 1U, grid.zone_groups);
}

Extent doubtful_blocks(const Region& region) {
  return Extent::unpack(region->checkpoint.doubt.load().value);
}

bool is_truncate(Extent blocks) {
  return blocks.end() == UINT32_MAX;
}

bool is_announced(const Region& region, Extent blocks) {
  return region.count_live(&Slot::pages, [&](uint64_t announced) { return announced == blocks.pack(); }) != 0;
}

// A group's share of its map is less than a block. However much is `lent`, a tight piece of one group still has room.
uint64_t blocks_needed(const Grid& grid, uint32_t full_images, uint64_t end, uint32_t groups,
                       PageId page_limit, uint64_t lent = 0) {
  const uint64_t image = std::min(page_limit, grid.group_pages);
  const uint32_t tight = tight_groups(grid, groups);
  const uint64_t stored = end + (groups - std::min(groups, full_images)) * (image + 1);
  const uint64_t sheets = sheet_blocks_max(grid, groups_below(grid, page_limit), stored, tight);
  const uint64_t least = 2 * image + sheets;  // sheets may split one hole that an image needed
  const uint64_t more = (tight - 1) * image + paused_writers * std::max(image, sheets);
  return stored + least + more - std::min(more, lent);
}

// Nothing may grow until the reserve is whole again.
enum class Reserve { less_what_is_lent, whole };

// An image is counted only after the end that covers it, so reading them in this order cannot ask for too little.
uint64_t blocks_needed(const Region& region, Reserve reserve = Reserve::less_what_is_lent) {
  const RoomState& room = region->checkpoint.room;
  const uint32_t full_images = room.full_images.load();
  const uint64_t end = room.end.load();
  const uint32_t groups = room.groups_wanted.load();
  return blocks_needed(grid_of(region), full_images, end, groups, room.pages_wanted.load(),
                       reserve == Reserve::whole ? 0 : room.reserve_lent.get());
}

// The doubt is read after what is wanted, and a compaction does the reverse. Going around it may waste an image's room.
uint64_t blocks_to_allocate(const Region& region, Reserve reserve = Reserve::less_what_is_lent) {
  const uint64_t needed = blocks_needed(region, reserve);
  const Extent doubt = doubtful_blocks(region);
  if (doubt.count == 0 || needed <= doubt.first) return needed;
  if (is_truncate(doubt)) fail(Errc::busy, region.path(), "cannot grow while a compaction shortens it");
  reached("room.goes_around_doubt");
  return needed + doubt.count + grid_of(region).group_pages;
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

// False if it was no higher.
template <class Word>
bool lower(Atomic<Word>& word, Word value) {
  for (Word seen; (seen = word.load()) > value;) {
    if (word.compare_exchange(seen, value)) return true;
  }
  return false;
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

// Tight pieces move the root's end up, and the reserve with it. If that took the spare's space before the log had it, each
// session would leave the next a smaller spare.
void allocate_after_log(const Region& region, const FileSet& files, uint64_t blocks) {
  if (is_disk_tight(region) && region->checkpoint.room.blocks_allocated.load() < blocks)
    Segments(region, files.side().log()).allocate_wanted();
  allocate_to(region, files, blocks);
}

// A file that has had to grow once will probably grow again, and each step costs a sync.
void allocate_needed(const Region& region, const FileSet& files) {
  RoomState& room = region->checkpoint.room;
  settle_doubt(region, files);
  cover(room, [&] {
    const uint64_t needed = blocks_to_allocate(region, Reserve::whole);
    // A new group may take the spare's place, which the log must then no longer need.
    if (room.groups_wanted.load() > room.groups_covered.load())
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

// Up to an image's worth more is for the file system's own records, and for the page or two that an erase can add.
uint64_t spare_bytes_for(uint32_t page_bytes, uint32_t segment_bytes, PageId pages) {
  const Grid grid(page_bytes, segment_bytes);
  return grid.offset_of_block(grid.blocks_for(least_log_bytes(page_bytes, segment_bytes, pages)) +
                              std::min(pages + grid.group_pages / 2, grid.group_pages));
}

}  // namespace

// A call that fails may keep what it got, and so leave no room for the file's name.
uint64_t allocate_first_reserve(const platform::File& file) {
  uint64_t full_size = 0;
  file.errors().attempt("checkpoint.reserve", [&] {
    const FileHeader header = read_file_header(file).value();
    const Grid grid(header.identity.page_bytes, header.identity.segment_bytes);
    const Root root = read_root(file, grid, header.closed.root).value();
    const uint64_t bytes =
        grid.offset_of_block(
            blocks_needed(grid, root.full_images, root.end, root.used_groups, root.page_limit) - root.end) +
        spare_bytes_for(grid.page_bytes, header.identity.segment_bytes,
                        std::min<uint64_t>(root.page_limit, uint64_t{root.used_groups} * grid.group_pages));
    full_size = grid.offset_of_block(root.end) + bytes;
    const uint64_t room = std::max(file.disk_room(), bytes_for_a_name) - bytes_for_a_name;
    if (room >= bytes / 2) file.allocate(grid.offset_of_block(root.end), std::min(room, bytes));
  });
  return full_size;
}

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

void count_on_spare(const Region& region, const FileSet& files) {
  const platform::FileStatus status = files.main().status();
  const uint64_t needed =
      grid_of(region).offset_of_block(blocks_needed(region)) +
      least_log_bytes(region.page_bytes(), region.header().segment_bytes, stored_pages(region));
  if (std::min(status.size, status.allocated) >= needed && files.main().disk_room() >= roomy_disk_bytes)
    region->segments.has_spare.set(1);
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

uint64_t spare_bytes(const Region& region) {
  return spare_bytes_for(region.page_bytes(), region.header().segment_bytes, stored_pages(region));
}

platform::ByteRange spare_range(const Region& region, const FileSet& files) {
  return {std::min(grid_of(region).offset_of_block(blocks_needed(region)), files.main().status().size),
          spare_bytes(region)};
}

void allocate_spare(const platform::File& file, platform::ByteRange range) {
  for (uint64_t at = range.offset, step = range.size; at < range.end() && step >= cache_page_bytes;) {
    const uint64_t bytes = std::min(step, range.end() - at);
    if (caught([&] { file.allocate(at, bytes); }, Errc::no_space)) {
      step = std::bit_floor(bytes - 1);
    } else {
      at += bytes;
    }
  }
}

platform::ByteRange lend_spare_for_names(const platform::File& file, const FileHeader& header) {
  const Grid grid(header.identity.page_bytes, header.identity.segment_bytes);
  const std::optional<Root> root = read_root(file, grid, header.closed.root);
  if (!root) return {};
  const platform::FileStatus before = file.status();
  const uint64_t least = grid.offset_of_block(root->end);
  platform::ByteRange lent{before.size, 0};
  file.errors().attempt("checkpoint.give_back", [&] {
    // The file may end with a hole, since a spare is put back as low as it can lie.
    while (lent.size < bytes_for_a_name && lent.offset > least) {
      lent.offset -= std::min(lent.offset - least, bytes_for_a_name - lent.size);
      file.discard(lent.offset, before.size - lent.offset);
      lent.size = before.allocated - std::min(before.allocated, file.status().allocated);
    }
    file.sync();
  });
  return lent;
}

void restore_spare(const Region& region, const FileSet& files) {
  region.errors().attempt("checkpoint.reserve", [&] {
    allocate_spare(files.main(), spare_range(region, files));
    sync_allocation(region, files);
  });
}

// The last session's closer may be late, and put the spare back after this one has taken it.
bool has_spare(const Region& region, const FileSet& files) {
  const platform::FileStatus status = files.main().status();
  const bool is_lent = region->checkpoint.room.spare_is_lent.get() != 0;
  return spare_range(region, files).offset <
         (is_lent ? std::min(status.size, status.allocated) : status.size);
}

// The free blocks that tight pieces have left below the end make up for it.
void complete_spare(const Region& region, const FileSet& files) {
  const uint64_t bytes = files.main().status().allocated + files.side().log().status().allocated;
  const uint64_t wanted =
      blocks_needed(region, Reserve::whole) + grid_of(region).blocks_for(spare_bytes(region));
  region->checkpoint.room.reserve_lent.set(wanted - std::min(wanted, bytes / region.page_bytes()));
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

// A doubt that could not be settled must not keep a full disk from getting space back. Its blocks are left to the next
// allocation.
bool try_give_up(const Region& region, Extent blocks) {
  Atomic<uint64_t>& allocated = region->checkpoint.room.blocks_allocated;
  const Pair last = region->checkpoint.doubt.load();
  if (const Extent doubt = Extent::unpack(last.value); doubt.count != 0) {
    if (doubt != blocks && is_announced(region, doubt)) return false;
    lower<uint64_t>(allocated, doubt.first);
  }
  if (!region->checkpoint.doubt.compare_exchange(last, {last.key + 1, blocks.pack()})) return false;
  return blocks_needed(region) <= blocks.first;
}

Extent settle_doubt(const Region& region, const FileSet& files) {
  const Pair seen = region->checkpoint.doubt.load();
  const Extent doubt = Extent::unpack(seen.value);
  if (doubt.count == 0 || is_announced(region, doubt)) return doubt;
  reached("room.settles_doubt");
  Atomic<uint64_t>& allocated = region->checkpoint.room.blocks_allocated;
  const auto clear = [&] {
    region->checkpoint.doubt.compare_exchange(seen, {seen.key + 1, Extent{doubt.first, 0}.pack()});
  };
  if (is_truncate(doubt) || blocks_needed(region) <= doubt.first) {
    lower<uint64_t>(allocated, doubt.first);
    clear();
    lower<uint64_t>(allocated, doubt.first);  // for a grower that came between the two
  } else {
    region.errors().attempt("checkpoint.reserve", [&] {
      const Grid grid = grid_of(region);
      files.main().allocate(grid.offset_of_block(doubt.first), grid.offset_of_block(doubt.count));
      sync_allocation(region, files);
      clear();
    });
  }
  return doubtful_blocks(region);
}

bool is_being_shortened(const Region& region) {
  return region.count_live(&Slot::pages,
                           [](uint64_t announced) { return is_truncate(Extent::unpack(announced)); }) != 0;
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

void unshare_blocks(const Region& region, const FileSet& files) {
  region.errors().attempt("checkpoint.reserve", [&] {
    const uint64_t bytes = std::min(files.main().status().size, spare_range(region, files).end());
    if (bytes <= unshared_bytes_max && files.main().disk_room() >= bytes + roomy_disk_bytes)
      files.main().unshare(bytes);
  });
}

PageId pages_that_fit(const Region& region, const FileSet& files, PageId before) {
  const uint64_t free = files.main().disk_room();
  if (free == UINT64_MAX) return UINT32_MAX;
  const Grid grid = grid_of(region);
  const PageId covered = pages_covered(region->checkpoint.room);
  const uint64_t log_bytes = files.side().log().status().allocated;
  const uint64_t all = free + files.main().status().allocated + log_bytes;
  const uint64_t segment = uint64_t{log_copies} * region.header().segment_bytes;
  const uint64_t for_log = std::min(std::max(all / 2, log_bytes + segment), standbys_segments * segment);
  const uint64_t taken =
      grid.offset_of_block(blocks_needed(region, Reserve::whole)) + spare_bytes(region) + for_log;
  const uint64_t blocks = (all - std::min(all, taken)) / grid.page_bytes;
  if (blocks == 0) return std::min(covered, before);
  // It is rounded, so that a busy disk seldom changes the answer.
  const uint64_t step = std::max<uint64_t>(std::bit_floor(blocks / overhead_share), 1);
  return std::min<uint64_t>(covered + (blocks - blocks / overhead_share) / step * step, UINT32_MAX);
}

void check_quorum_has_room(const Region& region, std::span<const PageId> created, bool is_for_erase) {
  if (!created.empty() && is_past_quorums_room(region, std::ranges::max(created), is_for_erase)) {
    fail<QuorumLacksSpace>(
        Errc::no_space, region.path(),
        "cannot grow, since too few of its quorum's hosts have room; free some disk space on them");
  }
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

uint32_t groups_per_tight_piece(const Region& region) {
  return tight_groups(grid_of(region), region->checkpoint.room.groups_covered.load());
}

void note_published_images(const Region& region, const Root& root) {
  region->checkpoint.room.full_images.raise(root.full_images);
}

void note_dropped_images(const Region& region, uint32_t count) {
  region->checkpoint.room.images_dropped.fetch_add(count);
}

}  // namespace wharf
