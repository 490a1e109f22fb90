#include "checkpoint/packer.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <utility>

#include "base/hooks.h"
#include "base/scope_exit.h"
#include "checkpoint/headroom.h"
#include "checkpoint/load.h"
#include "checkpoint/room.h"

namespace wharf {
namespace {

constexpr int rounds_max = 7;      // of moving. Sweeps may undo some of each
constexpr int sliding_rounds = 4;  // the first. What slides may go up past the end, and come down in the next
constexpr uint32_t slack_share = 32;  // of the blocks in use: so many may stay free below the end
constexpr uint32_t slack_images = 2;
constexpr uint32_t metadata_blocks_per_step_min = 512;
constexpr uint32_t segment_bytes_per_root = cache_page_bytes;  // with the padding of its flush
constexpr uint32_t headroom_pieces = 16;

uint32_t groups_of(CheckpointStep& step) {
  return step.grid().group_of(step.root().page_limit - 1) + 1;
}

uint64_t end_of(CheckpointStep& step, uint32_t group) {
  const Grid& grid = step.grid();
  const Line line = step.map().line(group);
  ExtentSet blocks = blocks_of({&line, 1}, grid);
  for (const DeltaRun& delta_run : step.delta_buffers().at(delta_buffer_of(grid, group))) {
    for (const Extent copy : delta_run.extents(grid)) {
      if (delta_run.has(group)) blocks.add(copy);
    }
  }
  return blocks.last().value_or(Extent{}).end();
}

// On a full disk a hole cannot be written, and need not be.
void write_zeros(CheckpointStep& step, Extent blocks, ByteSpan zeros) {
  const uint64_t bytes = step.grid().offset_of_block(blocks.count);
  const std::optional<Error> error =
      caught([&] { step.overwrite(blocks, zeros.first(bytes)); }, Errc::no_space);
  if (!error) return;
  reached("compact.no_room_for_zeros");
  std::vector<char> found(bytes);
  step.file().read(step.grid().offset_of_block(blocks.first), found);
  if (all_zeros(found)) return;
  if (blocks.count == 1) throw Error(*error);
  for (uint32_t block = blocks.first; block < blocks.end(); ++block) write_zeros(step, {block, 1}, zeros);
}

struct Plan {
  uint32_t goal = 0;             // for the end
  std::vector<uint32_t> groups;  // to move, lowest first
};

// What lies past the goal goes into the holes below. But holes that are too short for an image only close if
// everything after them slides down, so that begins where they add up to the slack.
std::optional<Plan> plan_moves(CheckpointStep& step, bool may_slide) {
  const Grid& grid = step.grid();
  const std::vector<Extent> free = step.free_extents();
  const uint32_t used = step.root().end - ExtentSet(free).block_count();
  const uint32_t slack = used / slack_share + slack_images * grid.group_pages;
  Plan plan{used + slack};
  if (step.root().end <= plan.goal) return std::nullopt;
  uint32_t from = plan.goal;
  uint32_t wasted = 0;
  for (const Extent hole : free) {
    wasted += hole.count % grid.group_pages;
    if (may_slide && wasted > slack) from = std::min(from, hole.first);
  }
  if (!may_slide && used + wasted == step.root().end) return std::nullopt;  // no hole would take an image
  std::vector<std::pair<uint64_t, uint32_t>> by_place;
  for (uint32_t group = 0; group < groups_of(step); ++group) {
    if (const uint64_t end = end_of(step, group); end > from) by_place.emplace_back(end, group);
  }
  step.show_progress();
  std::ranges::sort(by_place);
  for (const auto& [end, group] : by_place) plan.groups.push_back(group);
  return plan;
}

}  // namespace

Packer::Packer(const Log& log, const FileSet& files, Marks& marks, LogKeeper& keeper, Caller caller)
    : log_(log),
      region_(log.region()),
      keeper_(keeper),
      caller_(std::move(caller)),
      slot_(region_),
      appender_(log, slot_),
      tools_(log, files, marks, slot_, appender_) {}

uint32_t Packer::file_blocks() const {
  return std::min<uint64_t>(grid().blocks_for(tools_.writer.status().size), UINT32_MAX);
}

uint32_t Packer::step_blocks() const {
  return grid().blocks_for(uint64_t{segments_per_step} * region_.header().segment_bytes);
}

// A sweep that is due goes first, since commits may be waiting for it. `work` may run more than once.
void Packer::with_step(const std::function<void(CheckpointStep&)>& work) {
  Deadline deadline = caller_.deadline();
  for (bool first = true;; first = false) {
    const bool due = pace(current_load(log_)).due;
    const LogPosition horizon = log_.reset().horizon_position();
    if (log_.reset().target() > horizon || (first && due && horizon < region_->flush.durable.load())) {
      keeper_.raise_horizon(horizon + 1, deadline);
      deadline.restart();
    }
    const auto work_between_sweeps = [&](CheckpointStep& step) {
      if (step.root().target != step.root().horizon) return false;
      work(step);
      return true;
    };
    if (try_step(deadline, work_between_sweeps)) return;
  }
}

// False, after a nap, if another has the turn, or `work` says so.
bool Packer::try_step(const Deadline& deadline, const std::function<bool(CheckpointStep&)>& work) {
  Load load = current_load(log_);
  load.awaited = true;  // by our caller, so a holder that has stopped gets little patience
  if (tools_.fence.try_take(pace(load).patience)) {
    const ScopeExit release([&]() noexcept { tools_.fence.release(); });
    try {
      if (CheckpointStep step(tools_, deadline); work(step)) return true;
    } catch (const Overtaken&) {
      reached("compact.overtaken");
    }
  }
  deadline.check(region_.path(), "a checkpoint");
  platform::sleep_for(deadline.nap(platform::millisecond));
  return false;
}

// On a full disk it is made as a sweep's would be. False if it would move things up into the reserve.
bool Packer::publish_step(Change change, const std::function<void(CheckpointStep&, bool tight)>& work) {
  // Only a sweep frees the log that roots take, and there may be no commit to start one.
  if (++roots_ % (region_.header().segment_bytes / segment_bytes_per_root) == 0)
    keeper_.checkpoint(caller_.deadline());
  uint64_t bytes = 0;
  bool may_try_again = true;
  std::optional<LogPosition> tried_at;
  std::optional<LogPosition> lacked_room_at;
  const auto attempt = [&] {
    with_step([&](CheckpointStep& step) {
      Root& root = step.root();
      // Only at the target that lacked room, so no snapshot expires that began after the disk had room again.
      const bool tight = lacked_room_at == root.target;
      tried_at = root.target;
      may_try_again = !tight;
      const uint32_t end = root.end, full_images = root.full_images;
      if (tight) {
        reached("compact.tight");
        step.turn_tight();
        if (change != Change::drop) root.expired_below = root.target;
      }
      if (!tight || change == Change::move) step.pack_low();
      work(step, tight);
      if (tight && change == Change::move && root.end > end) return;
      if (root.full_images < full_images) note_dropped_images(region_, full_images - root.full_images);
      step.publish(caller_.deadline());
      bytes = step.bytes_written();
    });
  };
  while (const std::optional<Error> error = caught(attempt, Errc::no_space)) {
    if (log_.segments().lacks_space() && lend_headroom()) continue;
    if (!std::exchange(may_try_again, false)) throw Error(*error);
    lacked_room_at = tried_at;
  }
  reached("compact.published");
  caller_.on_step(bytes);
  return bytes != 0;
}

// Returns how many of the groups it has dealt with. `blanks` may give the pages to blank in each.
size_t Packer::change_some(Change change, std::span<const uint32_t> groups, CheckpointStep& step, bool tight,
                           std::span<const uint64_t> blanks) {
  const Snapshots snapshots = step.open_snapshots();
  const size_t count_max = std::min<size_t>(groups.size(), tight ? groups_per_tight_step(region_) : SIZE_MAX);
  std::optional<ZoneWriter> zone;
  size_t done = 0;
  for (; done < count_max && grid().blocks_for(step.bytes_written()) < step_blocks(); ++done) {
    const uint32_t group = groups[done];
    if (!zone || zone->zone() != grid().zone_of(group)) {
      if (zone && tight) break;
      if (zone) zone->finish();
      zone.emplace(step, grid().zone_of(group), snapshots);
      if (!tight) zone->trim_damaged_images();
    }
    if (GroupVersions none; change == Change::drop) {
      zone->drop(group);
    } else if (!(blanks.empty() ? zone->rewrite(group, none) : zone->blank(group, blanks[done]))) {
      skipped_group_ = group;
    }
    step.show_progress();
  }
  if (zone) zone->finish();
  return done;
}

void Packer::check_nothing_was_skipped() const {
  if (!skipped_group_) return;
  fail(Errc::io, region_.path(), "one of the ", grid().group_pages, " pages from ",
       grid().first_page(*skipped_group_), " is unreadable or damaged, so those were not compacted; ",
       "check the database, and salvage it if this lasts");
}

bool Packer::change_groups(Change change, std::span<const uint32_t> groups) {
  for (size_t done = 0; !groups.empty(); groups = groups.subspan(done)) {
    if (!publish_step(change, [&](CheckpointStep& step, bool tight) {
          done = change_some(change, groups, step, tight);
        }))
      return false;
  }
  return true;
}

// From the top, so that the limit can follow.
void Packer::drop_pages(PageId first, PageId end) {
  INVARIANT(grid().index_of(first) == 0 && grid().index_of(end) == 0);
  std::vector<uint32_t> groups(grid().group_of(end - first));
  std::iota(groups.rbegin(), groups.rend(), grid().group_of(first));
  size_t done = 0;
  for (std::span left(groups); !left.empty(); left = left.subspan(done)) {
    publish_step(Change::drop, [&](CheckpointStep& step, bool tight) {
      if (caller_.before_drop) caller_.before_drop();
      done = change_some(Change::drop, left, step, tight);
      PageId& limit = step.root().page_limit;
      if (limit <= end) limit = std::min(limit, grid().first_page(left[done - 1]));
    });
  }
  reached("compact.dropped_groups");
}

void Packer::blank_pages(std::span<const tree::Run> runs, PageId& done_below) {
  std::map<uint32_t, uint64_t> by_group;
  for (const tree::Run run : runs) {
    for (PageId id = std::max(run.first, done_below); id < run.end(); ++id)
      by_group[grid().group_of(id)] |= page_bit(grid().index_of(id));
  }
  std::vector<uint32_t> groups;
  std::vector<uint64_t> blanks;
  for (const auto& [group, pages] : by_group) {
    groups.push_back(group);
    blanks.push_back(pages);
  }
  for (size_t first = 0, done = 0; first < groups.size(); first += done) {
    publish_step(Change::rewrite, [&](CheckpointStep& step, bool tight) {
      caller_.before_drop();
      done = change_some(Change::rewrite, std::span(groups).subspan(first), step, tight,
                         std::span(blanks).subspan(first));
    });
    reached("compact.blanked_pages");
    done_below = grid().first_page(groups[first + done - 1] + 1);
  }
}

// If a successor has changed the file meanwhile, the words are set again from its root.
void Packer::lower_room() {
  with_step([&](CheckpointStep& step) {
    wharf::lower_room(region_, step.root(), caller_.page_count);
    tools_.fence.check();
  });
}

// Bundles share blocks, and those are freed with the last of them. Sweeps may come by meanwhile, but what they
// merge takes in each page's newest version, so they copy nothing old.
void Packer::rewrite_groups() {
  uint32_t zones = 1;
  for (uint32_t zone = 0; zone < zones; ++zone) {
    std::vector<uint32_t> groups;
    with_step([&](CheckpointStep& step) {
      if (zone == 0) zones = grid().zone_of(groups_of(step) - 1) + 1;
      groups.clear();
      for (uint32_t group = grid().first_group(zone); const Line& line : step.map().lines_of_zone(zone)) {
        if (step.map().is_unreadable(group)) skipped_group_ = group;
        if (line.bundle_bytes() != 0 || !line.past.empty() || step.delta_buffers().has(group))
          groups.push_back(group);
        ++group;
      }
    });
    reached("compact.listed_groups");
    change_groups(Change::rewrite, groups);
  }
}

void Packer::move_down() {
  publish_step(Change::move, [](CheckpointStep& step, bool) { step.mend_metadata_blocks(); });
  for (int round = 0; round < rounds_max; ++round) {
    std::optional<Plan> plan;
    uint64_t metadata_blocks = 0;
    with_step([&](CheckpointStep& step) {
      plan = plan_moves(step, round < sliding_rounds);
      metadata_blocks = map_leaves(grid(), groups_of(step));
    });
    if (!plan) return;
    reached("compact.moves_blocks");
    change_groups(Change::move, plan->groups);
    // One step more than it takes, since a step cannot use the blocks that it frees.
    bool moved = true;
    for (uint64_t steps = metadata_blocks / metadata_blocks_per_step_min + 2; moved && steps > 0; --steps)
      publish_step(Change::move,
                   [&](CheckpointStep& step, bool) { moved = step.move_metadata_blocks(plan->goal); });
  }
}

// Space is free on its way from one file to the other, and is lost if we die there and another program takes it. So it
// goes a piece at a time, each less than the log can do without, and only until the log has enough.
bool Packer::lend_headroom() {
  if (!has_headroom(region_, tools_.files)) return false;
  narrow_window(log_);  // or the log would take more than it needs
  const auto allocated = [&] { return tools_.writer.status().allocated; };
  const uint64_t had = allocated();
  const uint64_t piece = grid().blocks_for(headroom_bytes(region_) / headroom_pieces);
  Counter& was_lent = region_->checkpoint.room.headroom_is_lent;
  const bool is_first = was_lent.get() == 0;
  complete_headroom(region_, tools_.files);
  bool is_lent = false;
  // The file may end with a hole, so its allocated size tells best where the headroom ends.
  uint64_t from = std::min<uint64_t>(grid().blocks_for(had), file_blocks());
  for (bool is_last = false; !is_last;) {
    from -= std::min(from, piece);
    const uint64_t before = allocated();
    const Lent lent = give_up_from(from);
    if (lent == Lent::nothing) break;
    is_lent = true;
    is_last = lent == Lent::all;
    was_lent.set(1);
    if (allocated() >= before && !is_first) continue;
    tools_.writer.sync();  // some file systems reuse no block until its freeing is durable
    reached("room.lent_a_piece");
    is_last |= log_.segments().allocate_round();
  }
  if (!is_lent) return false;
  take_back_headroom(region_, tools_.files, had);
  return is_first || allocated() < had;
}

// Frees the blocks from there to the file's end, but for those that it needs.
Packer::Lent Packer::give_up_from(uint64_t block) {
  Lent lent = Lent::nothing;
  const auto give_up = [&](CheckpointStep& step) {
    const uint32_t length = file_blocks();
    const auto kept = static_cast<uint32_t>(std::min<uint64_t>(blocks_to_keep(region_, step.root()), length));
    const auto first = static_cast<uint32_t>(std::max<uint64_t>(kept, block));
    if (first >= length) return true;
    reached("room.lends_headroom");
    const CheckpointStep::Punch punch = step.punch({first, length - first});
    if (punch == CheckpointStep::Punch::done) lent = first == kept ? Lent::all : Lent::part;
    if (punch == CheckpointStep::Punch::failed && step.truncate(kept)) lent = Lent::all;
    return true;
  };
  for (const Deadline deadline = caller_.deadline(); !try_step(deadline, give_up);)
    region_->checkpoint.sweep.awaited.raise(log_.reset().target());  // or a sweep could rest with the turn
  return lent;
}

bool Packer::has_late_writer() {
  bool found = false;
  with_step(
      [&](CheckpointStep&) { found = region_.count_live(&Slot::pages, [](uint64_t) { return true; }) != 0; });
  return found;
}

// Both cursors only advance. That is enough, since whoever takes a free block meanwhile writes all of it.
uint64_t Packer::clear_free_blocks() {
  const uint32_t length = file_blocks();
  uint32_t punched_from = length;
  for (bool more = true; more; caller_.on_step(0)) {
    std::optional<CheckpointStep::Punch> punch;
    with_step([&](CheckpointStep& step) {
      const uint64_t first = std::max<uint64_t>(blocks_to_keep(region_, step.root()),
                                                punched_from - std::min(punched_from, step_blocks()));
      if (first >= punched_from) return;
      punch = step.punch({static_cast<uint32_t>(first), static_cast<uint32_t>(punched_from - first)});
      if (punch == CheckpointStep::Punch::done) punched_from = first;
    });
    if (punch == CheckpointStep::Punch::put_off) caller_.await_late_writers();
    cannot_punch_ = punch == CheckpointStep::Punch::failed;
    if (cannot_punch_) reached("compact.cannot_punch");  // the rest gets zeros
    more = punch && !cannot_punch_;
  }

  Buffer zeros;
  std::ranges::fill(zeros.extend(grid().offset_of_block(grid().group_pages)), '\0');
  for (uint32_t cursor = 1; cursor < punched_from;) {
    uint32_t written = 0;
    with_step([&](CheckpointStep& step) {
      ExtentSet free(step.free_extents());
      free.add({step.root().end, UINT32_MAX - step.root().end});
      free.remove({punched_from, UINT32_MAX - punched_from});
      free.remove({0, cursor});
      uint32_t next = punched_from;
      written = 0;
      for (Extent hole : free.extents()) {
        for (uint32_t count = 0; hole.count != 0 && written < step_blocks();
             hole.first += count, hole.count -= count) {
          count = std::min(hole.count, grid().group_pages);
          write_zeros(step, {hole.first, count}, zeros.span());
          written += count;
        }
        if (hole.count != 0) next = std::min(next, hole.first);
      }
      step.sync();
      cursor = next;
    });
    reached("compact.wrote_zeros");
    caller_.on_step(grid().offset_of_block(written));
  }
  return grid().offset_of_block(length - punched_from);
}

// Where there are no holes, it is the only way to give space back.
void Packer::shorten() {
  region_->checkpoint.shortening_wanted.set(1);
  with_step([&](CheckpointStep& step) {
    const uint64_t blocks = blocks_to_keep(region_, step.root()) + grid().blocks_for(headroom_bytes(region_));
    if (blocks < file_blocks()) {
      reached("compact.looks_for_others");
      if (!(cannot_punch_ || caller_.is_alone()) || !step.truncate(blocks)) return;
      step.sync();
    }
    region_->checkpoint.shortening_wanted.set(0);
  });
}

}  // namespace wharf
