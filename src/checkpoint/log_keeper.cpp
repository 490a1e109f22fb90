#include "checkpoint/log_keeper.h"

#include <mutex>
#include <variant>

#include "base/hooks.h"
#include "sweep/load.h"
#include "sweep/room.h"

namespace wharf {
namespace {

using platform::millisecond;
using platform::Nanos;

constexpr Nanos fill_interval = millisecond / 2;
constexpr Nanos trim_interval = 10 * millisecond;
constexpr Nanos trim_patience = 100 * millisecond;
constexpr Nanos trim_pause = 500 * millisecond;
constexpr uint32_t extents_kept = 4;

}  // namespace

struct LogKeeper::Tools {
  using Either = std::variant<Checkpointer, Sweeper>;

  Tools(const Log& log, const FileSet& files, Marks& marks)
      : slot(log.region()),
        appender(log, slot),
        checkpointer(log.region().header().is_format_2()
                         ? Either(std::in_place_type<Sweeper>, log, files, marks, slot, appender)
                         : Either(std::in_place_type<Checkpointer>, log, files, slot, appender)),
        spare_slot(log.region()),
        filler(log.segments(), *spare_slot),
        trim_turn(log.region()->checkpoint.trim_turn, slot.index()) {}
  ~Tools() {
    std::visit([](auto& either) { either.abandon(); }, checkpointer);
    trim_turn.release();
  }

  // A sweeper hears from the shared state that it is awaited.
  CheckpointStep step(Checkpointer::Pace pace, const Deadline& deadline) {
    Sweeper* sweeper = std::get_if<Sweeper>(&checkpointer);
    return sweeper != nullptr ? sweeper->step(deadline)
                              : std::get<Checkpointer>(checkpointer).step(pace, deadline);
  }

  OwnSlot slot;
  Appender appender;
  Either checkpointer;
  OwnSlot spare_slot;  // for announcements that overlap those of a checkpoint
  SegmentFiller filler;
  Lease trim_turn;
};

LogKeeper::LogKeeper(const Log& log, const FileSet& files, Marks& marks, Nanos timeout)
    : log_(log), files_(files), marks_(marks), timeout_(timeout), region_(log.region()), worker_([this] {
        return background_step();
      }) {}

LogKeeper::~LogKeeper() = default;

LogKeeper::Tools& LogKeeper::tools() {
  if (!tools_) tools_ = std::make_unique<Tools>(log_, files_, marks_);
  return *tools_;
}

void LogKeeper::allocate_for(PageId page_limit) const {
  if (region_.header().is_format_2() && page_limit != 0)
    make_room_for_pages(region_, files_.main(), page_limit);
}

void LogKeeper::nudge_if_needed(Lease& watch) noexcept {
  // Filling pays only over many flushes, so a session that commits a little and closes does not start it.
  if (region_->segments.filling_wanted.get() != 0 &&
      region_->flush.durable.load() >
          start_of(region_.header().first_generation) + region_.header().segment_bytes / 64) {
    region_->segments.filling_wanted.set(0);
    filling_.store(1);
    worker_.nudge();
  }
  if (region_.header().is_format_2()) {
    const Pacing pacing = pace(current_load(log_));
    if (pacing.due && watch.wait_left(pacing.patience) == 0) worker_.nudge();
  } else if (checkpoint_due(log_) && watch.wait_left(checkpoint_patience(log_)) == 0) {
    worker_.nudge();
  }
}

std::optional<Nanos> LogKeeper::background_step() {
  const std::lock_guard lock(mutex_);
  Tools& with = tools();
  const Deadline deadline(timeout_);
  const Checkpointer::Step step = with.step(Checkpointer::Pace::paced, deadline);
  std::optional<Nanos> nap;
  const auto want = [&](Nanos longest) { nap = std::min(nap.value_or(longest), longest); };
  if (step.state == Checkpointer::Step::working) want(step.nap);
  // Look once more to see whether the holder is making progress; after that, committers keep watch.
  was_refused_ = step.state == Checkpointer::Step::waiting_for_another && !was_refused_;
  if (was_refused_) want(step.nap);
  if (fill_step(with, deadline)) want(fill_interval);
  if (const Nanos now = platform::now(); now >= next_trim_) {
    trimming_ = trim_step(with, !nap);
    next_trim_ = now + (trimming_ ? trim_interval : trim_pause);
  }
  if (trimming_) want(trim_interval);
  return nap;
}

bool LogKeeper::fill_step(Tools& tools, const Deadline& deadline) {
  if (!filling_.compare_exchange(1, 0)) return false;
  try {
    if (tools.filler.step()) {
      filling_.store(1);
      return true;
    }
  } catch (const Error&) {  // unfilled segments work too
    tools.filler.abandon();
    return false;
  }
  const Generation current = generation_of(region_->log.head.key());
  if (tools.filler.better_than(current))
    tools.appender.leave_generation(current, Room::for_commits, deadline);
  return false;
}

bool LogKeeper::trim_step(Tools& tools, bool log_too) {
  if (!tools.trim_turn.renew() && tools.trim_turn.try_take(trim_patience) == Lease::Attempt::refused) {
    return false;
  }
  const SessionHeader& header = region_.header();
  const uint64_t backlog = log_.distance(log_.reset().horizon_position(), region_->flush.durable.load());
  const uint32_t working_set = std::min<uint64_t>(
      std::max(4 * header.checkpoint_bytes, 2 * backlog) / header.segment_bytes + 4, header.segments_cap);
  const bool over_cap = region_->segments.count.load() > header.segments_cap;
  if (trim_retained(region_, files_.side().retained(), *tools.spare_slot, extents_kept)) return true;
  tools.trim_turn.release();
  // Only one segment between pauses, since one that is needed after all must be zero-filled again.
  if (log_too || over_cap) log_.segments().trim(*tools.slot, log_too ? working_set : header.segments_cap);
  return false;
}

// A long backlog takes several checkpoints. Here they are the work that was asked for, and not a wait for
// something else, so each gets the whole timeout.
void LogKeeper::checkpoint(Deadline deadline) {
  const LogPosition wanted = region_->log.head.key();
  for (LogPosition horizon; (horizon = log_.reset().horizon_position()) < wanted; deadline.restart())
    raise_horizon(horizon + 1, deadline);
}

void LogKeeper::raise_horizon(LogPosition wanted, const Deadline& deadline) {
  const LogPosition ordered = region_->log.head.key();
  if (region_.header().is_format_2()) region_->checkpoint.sweep.awaited.raise(wanted);
  while (log_.reset().horizon_position() < wanted) {
    std::unique_lock lock = deadline.lock(mutex_, region_.path(), "a checkpoint");
    tools().appender.await_durable(ordered, deadline);
    const Checkpointer::Step step = tools().step(Checkpointer::Pace::urgent, deadline);
    lock.unlock();
    if (log_.reset().horizon_position() >= wanted) return;
    deadline.check(region_.path(), "a checkpoint");
    if (step.state == Checkpointer::Step::waiting_for_another)
      platform::sleep_for(deadline.nap(std::min(step.nap, millisecond)));
  }
}

bool LogKeeper::force_reuse(const Deadline& deadline) {
  const std::unique_lock lock = deadline.lock(mutex_, region_.path(), "a checkpoint");
  return log_.reset().force_reuse(tools().appender, deadline);
}

void LogKeeper::make_room(const Deadline& deadline) {
  reached("commit.log_full");
  if (force_reuse(deadline)) return;
  const LogPosition horizon = log_.reset().horizon_position();
  raise_horizon(std::min(horizon + 1, region_->log.head.key()), deadline);  // one checkpoint
  force_reuse(deadline);
}

std::optional<LogPosition> LogKeeper::end_without_commits(LogPosition horizon, const Deadline& deadline) {
  const std::unique_lock lock = deadline.lock(mutex_, region_.path(), "a checkpoint");
  const LogPosition end = region_->log.head.key();
  tools().appender.await_durable(end, deadline);
  try {
    return has_commits(log_, horizon, end) ? std::nullopt : std::optional(end);
  } catch (const Overtaken&) {
    return std::nullopt;
  }
}

void LogKeeper::stop() {
  worker_.stop();
  tools_.reset();
}

}  // namespace wharf
