#include "checkpoint/checkpointer.h"

#include "base/hooks.h"

namespace wharf {
namespace {

using platform::Nanos;

// Commits may be waiting, and each holder that stops costs them this much.
constexpr Nanos urgent_patience = 4 * platform::millisecond;
constexpr Nanos time_to_wake = platform::millisecond;  // for a holder whose wait for the disk has ended
constexpr uint32_t sync_doublings = 3;                 // a long sync is not a pause
constexpr uint32_t run_pages_max = 16;
constexpr size_t overlapped_burst_min = 32;
constexpr size_t pages_per_sync = 2048;
constexpr size_t pages_per_snapshot_scan = 256;

// Few, because a paused checkpointer's pages are carried in the log's reserve, which may be two segments.
uint32_t announced_pages_max(const Region& region) {
  return std::min(run_pages_max, region.header().segment_bytes / region.header().page_bytes / 8);
}

}  // namespace

Checkpointer::Checkpointer(const Log& log, const FileSet& files, const OwnSlot& slot, Appender& appender)
    : log_(log),
      files_(files),
      region_(log.region()),
      slot_(*slot),
      main_file_(files.open_main_writer()),
      turn_(region_->checkpoint.turn, slot.index()),
      retained_(region_, files.side().retained(), slot_),
      builder_(log, files, retained_),
      carrier_(log, appender, builder_.versions()),
      pacer_(log) {}

Checkpointer::Step Checkpointer::step(Pace pace, const Deadline& deadline) {
  if (plan_.target != no_position && log_.reset().horizon_position() != horizon_.position) abandon();
  try {
    // One that is displaced hands on what it has written, so that its successor skips it, and then competes
    // for the turn again. So a takeover from a holder that was only slow wastes little.
    if (!turn_.renew()) {
      if (plan_.target != no_position && done_ > synced_) sync_main();
      if (pace == Pace::paced && !checkpoint_due(log_)) return {Step::idle};
      const Nanos patience = pace == Pace::urgent ? urgent_patience : checkpoint_patience(log_);
      if (!try_take_turn(patience)) return {Step::waiting_for_another, turn_.wait_left(patience)};
    }
    if (plan_.target == no_position && !begin(pace)) {
      abandon();
      return {Step::idle};
    }
    skip_synced_pages();
    const auto burst =
        next_runs(pace == Pace::urgent ? CheckpointPacer::burst_pages_max : pacer_.next_burst());
    write_or_carry(burst, build_images(burst), deadline);
    done_ += burst.size();
    turn_.renew();
    const Nanos waited = write_back(burst);
    if (done_ == pages_.size()) {
      finish(deadline);
    } else if (done_ - synced_ >= pages_per_sync || sometimes("checkpoint.early_sync")) {
      sync_main();
    }
    return {Step::working, pacer_.rest_after(waited)};
  } catch (const Overtaken&) {
    reached("checkpoint.finished_by_another");
    abandon();
    return {Step::working};
  } catch (...) {
    abandon();
    throw;
  }
}

void Checkpointer::abandon() noexcept {
  plan_.target = noted_target_ = no_position;
  pages_ = {};
  pages_.shrink_to_fit();
  retained_.end();
  turn_.release();
}

// A holder that waits for the disk is as silent as a paused one. But its successor would write the same pages
// to the same disk, wait as long, and be displaced in its turn. So we first queue behind the holder, however
// long the disk takes: for its pages, which costs the disk nothing, and then for a sync. One that is still
// silent after both is not waiting for the disk.
bool Checkpointer::try_take_turn(Nanos patience) {
  turn_.share_sighting(region_->checkpoint.turn_sighted);
  if (turn_.wait_left(patience) > 0) return false;
  const auto holder_is_silent = [&] {
    return turn_.wait_left(patience) == 0 && Lease::holder(region_->checkpoint.turn);
  };
  if (holder_is_silent()) {
    files_.main_reader().await_write_back(0, INT64_MAX);
    platform::sleep_for(time_to_wake);
  }
  if (holder_is_silent()) {
    main_file_.sync();
    platform::sleep_for(time_to_wake);
  }
  const Lease::Attempt attempt = turn_.try_take(patience);
  if (attempt == Lease::Attempt::taken_over) {
    reached("checkpoint.takeover");
    region_->counters.checkpoint_takeovers.add();
  }
  return attempt != Lease::Attempt::refused;
}

bool Checkpointer::begin(Pace pace) {
  horizon_ = log_.reset().horizon();
  const std::optional<CheckpointPlan> plan = agree_on_plan(log_, horizon_.position, pace == Pace::urgent);
  if (!plan) return false;
  plan_ = *plan;

  // The target and the horizon are published already. So whoever registers an older snapshot after these two
  // scans, or announces pages for an earlier plan, fails its recheck.
  slot_.pages_horizon.store(plan_.horizon);
  retained_.begin(plan_.target);
  carrier_.begin(horizon_, plan_.next_horizon);
  writing_back_ = {};
  list_pages();
  carrier_.check_room_for(pages_);
  done_ = synced_ = 0;
  pacer_.begin(plan_, pages_.size());
  return true;
}

// The planned pages, and the carried ones, whose images the next horizon would otherwise drop. An image is
// just listed again if its page is still announced and not planned, and it lies above the next horizon.
void Checkpointer::list_pages() {
  pages_ = planned_pages(log_, builder_.versions(), plan_, [this] { turn_.renew(); });
  turn_.renew(sync_doublings);
  std::ranges::sort(pages_);
  const auto planned = static_cast<ptrdiff_t>(pages_.size());
  for (const auto& [id, position] : builder_.versions().carried(horizon_)) {
    if (id == checkpoint_page) continue;
    const bool still_serves =
        position >= plan_.next_horizon && !std::binary_search(pages_.begin(), pages_.begin() + planned, id);
    if (still_serves && carrier_.must_carry(id)) {
      reached("checkpoint.still_carried");
      carrier_.keep(id, position);
    } else {
      pages_.push_back(id);
    }
  }
  if (std::ssize(pages_) != planned) std::ranges::sort(pages_);
  pages_.erase(std::unique(pages_.begin(), pages_.end()), pages_.end());
}

// Another checkpointer may have got further with this plan, before us or while we were displaced.
void Checkpointer::skip_synced_pages() {
  const Pair progress = region_->checkpoint.progress.load();
  if (progress.key != horizon_.position || pages_.empty() || progress.value <= pages_[done_]) return;
  reached("checkpoint.resumed");
  done_ = synced_ = std::ranges::lower_bound(pages_, progress.value) - pages_.begin();
}

// Consecutive pages cost the disk little more than one does.
std::span<const PageId> Checkpointer::next_runs(size_t runs) const {
  const auto rest = std::span(pages_).subspan(done_);
  const size_t count_max = std::min({rest.size(), runs * run_pages_max, CheckpointPacer::burst_pages_max});
  size_t count = 0;
  while (count < count_max && ((count > 0 && rest[count] == rest[count - 1] + 1) || runs-- > 0)) ++count;
  return rest.first(count);
}

ByteSpan Checkpointer::build_images(std::span<const PageId> burst) {
  const size_t page_bytes = region_.page_bytes();
  const bool scan_due = done_ / pages_per_snapshot_scan != (done_ + burst.size()) / pages_per_snapshot_scan;
  if (scan_due && !retained_.snapshots().empty()) retained_.refresh();
  images_.clear();
  for (const PageId id : burst) {
    builder_.build(id, horizon_, plan_.target, images_.extend(page_bytes));
    turn_.renew();
  }
  retained_.flush();
  turn_.renew();
  return images_.span();
}

void Checkpointer::write_or_carry(std::span<const PageId> burst, ByteSpan images, const Deadline& deadline) {
  const size_t page_bytes = region_.page_bytes();
  for (size_t index = 0; index < burst.size();) {
    PageRun run{burst[index], 1};
    if (carrier_.must_carry(run.first)) {
      carry(run.first, images.subspan(index * page_bytes, page_bytes), deadline);
    } else {
      while (run.count < announced_pages_max(region_) && index + run.count < burst.size() &&
             burst[index + run.count] == run.first + run.count &&
             !carrier_.must_carry(run.first + run.count)) {
        ++run.count;
      }
      write_run(run, images.subspan(index * page_bytes, run.count * page_bytes));
    }
    index += run.count;
  }
}

void Checkpointer::write_run(PageRun run, ByteSpan images) {
  const Announcement announcement(slot_.pages, run.pack());
  if (log_.reset().horizon_position() != horizon_.position) throw Overtaken{};
  region_.check_exactly();
  if (std::exchange(noted_target_, plan_.target) != plan_.target) {
    reached("checkpoint.before_write");
    note_log_reached(main_file_, region_.header().database_id, plan_.target);
  }
  reached("checkpoint.before_write");
  INVARIANT(PageRun::unpack(announcement.target()).count * region_.page_bytes() == images.size());
  PROTOCOL(region_, plan_.target <= log_.reset().target() && !carrier_.must_carry(run.first));
  main_file_.write(uint64_t{run.first} * region_.page_bytes(), images);
}

// Sends a burst on its way, and returns how long the disk kept us waiting. Only a large one is left in flight
// while the next is built. Waiting through another description leaves any failure for our sync to report.
Nanos Checkpointer::write_back(std::span<const PageId> burst) {
  const uint64_t page_bytes = region_.page_bytes();
  const Nanos start = platform::now();
  const auto await = [&] {
    const PageRun run = std::exchange(writing_back_, {});
    if (run.count != 0) files_.main_reader().await_write_back(run.first * page_bytes, run.count * page_bytes);
    turn_.renew();
  };
  await();
  if (burst.empty()) return 0;
  writing_back_ = {burst.front(), burst.back() - burst.front() + 1};
  main_file_.start_write_back(writing_back_.first * page_bytes, writing_back_.count * page_bytes);
  if (burst.size() < overlapped_burst_min) await();
  return platform::now() - start;
}

void Checkpointer::carry(PageId id, ByteSpan image, const Deadline& deadline) {
  reached("checkpoint.carried");
  if (carrier_.empty()) sync_main();  // the last point at which a successor can resume
  carrier_.carry(id, image, deadline);
  turn_.renew();
}

void Checkpointer::sync_main() {
  turn_.renew(sync_doublings);
  main_file_.sync();
  turn_.renew();
  synced_ = done_;
  if (carrier_.empty() && done_ > 0) publish_progress(pages_[done_ - 1] + 1);
}

void Checkpointer::publish_progress(PageId end) {
  const Pair<LogPosition> progress{horizon_.position, end};
  for (Pair seen = region_->checkpoint.progress.load();
       std::pair(seen.key, seen.value) < std::pair(progress.key, progress.value);
       seen = region_->checkpoint.progress.load()) {
    region_->checkpoint.progress.compare_exchange(seen, progress);
  }
}

void Checkpointer::finish(const Deadline& deadline) {
  images_.clear();
  make_checkpoint_page(images_.extend(region_.page_bytes()), plan_.target, plan_.next_horizon);
  write_or_carry({&checkpoint_page, 1}, images_.span(), deadline);
  sync_main();
  const LogPosition carry_list = carrier_.finish(deadline);
  reached("checkpoint.before_reset");
  if (log_.reset().raise(horizon_, {plan_.next_horizon, carry_list})) {
    if (!plan_.slice || generation_of(plan_.next_horizon) > generation_of(plan_.horizon))
      region_->counters.log_resets.add();
    region_->counters.checkpointed_pages.add(pages_.size() + 1);
  }
  abandon();
}

}  // namespace wharf
