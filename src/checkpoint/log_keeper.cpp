#include "checkpoint/log_keeper.h"

#include <mutex>

#include "base/hooks.h"
#include "attach/session.h"

namespace wharf {
namespace {

using platform::millisecond;
using platform::Nanos;

constexpr Nanos fill_interval = millisecond / 2;
constexpr Nanos trim_interval = 10 * millisecond;
constexpr Nanos trim_patience = 100 * millisecond;
constexpr Nanos trim_pause = 500 * millisecond;
constexpr uint32_t extents_kept = 4;
constexpr int closing_rounds_max = 5;

bool pages_are_announced(const Region& region) {
  bool announced = false;
  region.for_each_live(
      &Slot::pages, [](uint64_t) { return true; }, [&](uint64_t, const Slot&) { announced = true; });
  return announced;
}

}  // namespace

struct LogKeeper::Tools {
  explicit Tools(const Session& session)
      : slot(session.region()),
        appender(session.log(), slot),
        checkpointer(session, slot, appender),
        spare_slot(session.region()),
        filler(session.log().segments(), *spare_slot),
        trim_turn(session.region()->trim_turn, slot.index()) {}
  ~Tools() {
    checkpointer.abandon();
    trim_turn.release();
  }

  OwnSlot slot;
  Appender appender;
  Checkpointer checkpointer;
  OwnSlot spare_slot;  // for announcements that overlap those of a checkpoint
  SegmentFiller filler;
  Lease trim_turn;
};

LogKeeper::LogKeeper(Session& session)
    : session_(session), region_(session.region()), worker_([this] { return background_step(); }) {}

LogKeeper::~LogKeeper() = default;

LogKeeper::Tools& LogKeeper::tools() {
  if (!tools_) tools_ = std::make_unique<Tools>(session_);
  return *tools_;
}

void LogKeeper::nudge_if_needed(Lease& watch) noexcept {
  // A handle that commits once and closes is better off without any of it.
  if (region_->upkeep_wanted.get() != 0 &&
      region_->durable.load() >
          start_of(region_.header().first_generation) + region_.header().segment_bytes / 64) {
    region_->upkeep_wanted.set(0);
    filling_.store(1);
    worker_.nudge();
  }
  if (checkpoint_due(session_.log()) && watch.wait_left(checkpoint_patience(session_.log())) == 0)
    worker_.nudge();
}

std::optional<Nanos> LogKeeper::background_step() {
  const std::lock_guard lock(mutex_);
  Tools& with = tools();
  const Deadline deadline(session_.options().timeout.count());
  const Checkpointer::Step step = with.checkpointer.step(Checkpointer::Pace::paced, deadline);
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
  const Generation current = generation_of(region_->head.key());
  if (tools.filler.better_than(current))
    tools.appender.leave_generation(current, Room::for_commits, deadline);
  return false;
}

bool LogKeeper::trim_step(Tools& tools, bool log_too) {
  if (!tools.trim_turn.renew() && tools.trim_turn.try_take(trim_patience) == Lease::Attempt::refused) {
    return false;
  }
  const SessionHeader& header = region_.header();
  const uint64_t backlog = session_.log().distance(region_->horizon.key(), region_->durable.load());
  const uint32_t working_set = std::min<uint64_t>(
      std::max(4 * header.checkpoint_bytes, 2 * backlog) / header.segment_bytes + 4, header.segments_cap);
  const bool over_cap = region_->segment_count.load() > header.segments_cap;
  if (trim_retained(region_, session_.retained_file(), *tools.spare_slot, extents_kept)) return true;
  tools.trim_turn.release();
  // Only one between pauses, since they are costly to fill again.
  if (log_too || over_cap)
    session_.log().segments().trim(*tools.slot, log_too ? working_set : header.segments_cap);
  return false;
}

// A long backlog takes several checkpoints. Here they are the work that was asked for, and not a wait for
// something else, so each gets the whole timeout.
void LogKeeper::checkpoint(Deadline deadline) {
  const Position wanted = region_->head.key();
  for (Position horizon; (horizon = region_->horizon.key()) < wanted; deadline.restart())
    raise_horizon(horizon + 1, deadline);
}

void LogKeeper::raise_horizon(Position wanted, const Deadline& deadline) {
  const Position ordered = region_->head.key();
  while (region_->horizon.key() < wanted) {
    std::unique_lock lock = deadline.lock(mutex_, session_.path(), "a checkpoint");
    tools().appender.await_durable(ordered, deadline);
    const Checkpointer::Step step = tools().checkpointer.step(Checkpointer::Pace::urgent, deadline);
    lock.unlock();
    if (region_->horizon.key() >= wanted) return;
    deadline.check(session_.path(), "a checkpoint");
    if (step.state == Checkpointer::Step::waiting_for_another)
      platform::sleep_for(deadline.nap(std::min(step.nap, millisecond)));
  }
}

// Segments below the horizon become free once a durable segment header names it. False if there are none.
bool LogKeeper::release_segments(const Deadline& deadline) {
  const std::unique_lock lock = deadline.lock(mutex_, session_.path(), "a checkpoint");
  const auto waiting = [&] { return generation_of(region_->horizon.key()) > region_->reusable_below.load(); };
  if (!waiting()) return false;
  const Position head = region_->head.key();
  tools().appender.await_durable(head, deadline);
  if (waiting()) tools().appender.leave_generation(generation_of(head), Room::reserve, deadline);
  return true;
}

void LogKeeper::make_room(const Deadline& deadline) {
  reached("commit.log_full");
  if (release_segments(deadline)) return;
  const Position horizon = region_->horizon.key();
  raise_horizon(std::min(horizon + 1, region_->head.key()), deadline);  // one checkpoint
  release_segments(deadline);
}

void LogKeeper::close(const Deadline& deadline) {
  worker_.stop();
  tools_.reset();
  if (!session_.leave()) return;
  reached("close.last");
  for (int round = 0; !session_.other_users(); ++round) {
    // A paused closer keeps its pages in the log. It comes here too once it wakes.
    if (round >= closing_rounds_max && pages_are_announced(region_)) return;
    raise_horizon(region_->head.key(), deadline);
    if (session_.mark_closed()) return;
    deadline.check(session_.path(), "a last checkpoint");
  }
}

}  // namespace wharf
