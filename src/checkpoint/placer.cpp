#include "checkpoint/placer.h"

#include <algorithm>
#include <utility>

#include "base/hooks.h"
#include "base/scope_exit.h"
#include "checkpoint/load.h"
#include "shared/node.h"
#include "shared/snapshots.h"
#include "store/image.h"

namespace wharf {
namespace {

constexpr platform::Nanos placers_patience = 20 * platform::millisecond;  // with a holder that is silent
constexpr platform::Nanos placers_wait_max = 250 * platform::millisecond;
constexpr platform::Nanos placers_nap = platform::millisecond;

}  // namespace

// The stamp lies inside the owning commit's record, where no entry starts. So it is newer than every earlier state of
// these pages, and older than every snapshot that can reach them.
void NewImage::seal(const Grid& grid, LogPosition owned_from) {
  for (uint32_t index = 0; index < grid.group_pages; ++index) {
    stamp_page(pages.span().subspan(grid.offset_of_block(index), grid.page_bytes),
               grid.first_page(group) + index, owned_from - sizeof(uint64_t));
  }
  part = seal_image(grid, pages.span());
}

bool Placer::may_place(const Region& region) {
  return !is_node(region) && !is_disk_tight(region);
}

Placer::Placer(const Log& log, const FileSet& files, Marks& marks, LogKeeper& keeper, platform::Nanos timeout)
    : log_(log),
      region_(log.region()),
      keeper_(keeper),
      timeout_(timeout),
      slot_(region_),
      appender_(log, slot_),
      tools_(log, files, marks, slot_, appender_) {}

bool Placer::has_group_of(PageId id) {
  for (;;) {
    try {
      return tools_.pages.has_group_of(id);
    } catch (const Overtaken&) {
      reached("place.looks_again");
    }
  }
}

void Placer::prepare(std::span<NewImage> images, uint64_t bytes_to_come, const Deadline& deadline) {
  for (NewImage& image : images) image.replaces = has_group_of(tools_.grid.first_page(image.group));

  const LogPosition horizon = log_.reset().horizon_position();
  const Load load = current_load(log_);
  const Pacing pacing = pace(load);
  LogPosition wanted = pacing.due ? horizon + 1 : horizon;
  uint64_t bytes_held_up = 0;
  bool has_fresh = false;
  for (const NewImage& image : images) {
    const bool is_early = image.replaces && image.part.newest >= horizon;
    if (is_early) wanted = std::max(wanted, image.part.newest + 1);
    if (is_early || pacing.due) bytes_held_up += image.pages.size();
    has_fresh |= !image.replaces;
  }
  const bool is_overdue = pacing.due && pacing.share_due >= 1;
  if (bytes_held_up == 0) return;
  // Once half of the backlog could have been spared, more such pages are likely to come.
  Counter& unplaced = region_->checkpoint.unplaced_bytes;
  if (bytes_held_up + bytes_to_come + 2 * unplaced.get() < load.backlog && !is_overdue &&
      !sometimes("place.checkpoints"))
    return unplaced.add(bytes_held_up);
  // A snapshot that has outlived one checkpoint will probably outlive this one too.
  if (!(has_fresh && pacing.due) &&
      !find_snapshots(region_, tools_.files.main_reader(), no_position, horizon).empty())
    return;
  reached("place.awaits_checkpoint");
  keeper_.raise_horizon(std::min(wanted, region_->log.head.key()), deadline);
}

void Placer::note_logged_ends() const {
  region_->checkpoint.unplaced_bytes.add(tools_.grid.offset_of_block(tools_.grid.group_pages));
}

// A sweep that is due goes first, since commits may be waiting for it. And the log's reserve is only for a sweep's roots.
bool Placer::can_make_step() const {
  return may_place(region_) && !pace(current_load(log_)).due &&
         log_.segments().takes_commits(generation_of(region_->log.head.key()));
}

// A placer wants the turn again as soon as it has left it. So it first gives one that is waiting the time to take it.
bool Placer::take_turn() {
  Counter& is_wanted = region_->checkpoint.placer_waits;
  if (is_wanted.get() != 0) {
    is_wanted.set(0);
    platform::sleep_for(2 * placers_nap);
  }
  for (const Deadline deadline(std::min(timeout_, placers_wait_max)); can_make_step();) {
    if (tools_.fence.try_take(placers_patience)) return true;
    if (deadline.passed()) break;
    reached("place.waits_for_turn");
    is_wanted.set(1);
    platform::sleep_for(placers_nap);
  }
  return false;
}

void Placer::place(std::span<NewImage> images) {
  std::vector<NewImage*> ready;
  std::vector<PageId> last_pages;
  for (NewImage& image : images) {
    if (image.replaces && image.part.newest >= log_.reset().horizon_position()) continue;
    ready.push_back(&image);
    last_pages.push_back(tools_.grid.first_page(image.group + 1) - 1);
  }
  if (ready.empty() || !can_make_step()) return;
  keeper_.allocate_for(last_pages, [this](PageId id) { return has_group_of(id); });
  if (!take_turn()) return;
  const ScopeExit release([&]() noexcept { tools_.fence.release(); });
  try {
    if (can_make_step()) make_step(ready);
  } catch (const Overtaken&) {
    reached("place.overtaken");
  }
}

void Placer::make_step(std::span<NewImage*> images) {
  CheckpointStep step(tools_, Deadline(timeout_));
  const Snapshots snapshots = step.open_snapshots();
  const auto is_still_read = [&](const NewImage* image) {
    return image->replaces && !snapshots.all_see(image->part.newest);
  };
  images = {images.begin(), std::remove_if(images.begin(), images.end(), is_still_read)};
  if (images.empty()) return;

  std::optional<ZoneWriter> zone;
  CommitNumber last_commit = region_->log.indexed.point().commit;
  for (NewImage* image : images) {
    if (const uint32_t number = tools_.grid.zone_of(image->group); !zone || zone->zone() != number) {
      if (zone) zone->finish();
      zone.emplace(step, number, snapshots);
    }
    if (image->replaces) {
      reached("place.replaces_group");
      zone->drop(image->group);
    }
    zone->place(image->group, image->part, image->pages);
    // A flush waits for all that the disk has been sent, so beside other committers it leaves a gap after each image.
    const CommitNumber commit = region_->log.indexed.point().commit;
    if (std::exchange(last_commit, commit) != commit) platform::sleep_for(placers_nap);
  }
  if (zone) zone->finish();
  reached("place.before_publish");
  // A standby's first copy has the pages that were placed before the database became a node, and no others.
  step.publish(Deadline(timeout_), [&] { return !is_node(region_); });
  for (NewImage* image : images) image->is_placed = true;
  region_->counters.checkpointed_pages.add(images.size() * tools_.grid.group_pages);
  reached("place.published");
}

}  // namespace wharf
