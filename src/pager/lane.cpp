#include "pager/lane.h"

#include <bit>

#include "base/hooks.h"
#include "base/scope_exit.h"
#include "pager/session.h"

namespace wharf {
namespace {

using platform::microsecond;
using platform::Nanos;

constexpr Nanos turn_patience = 200 * microsecond;

}  // namespace

SlotLane::SlotLane(Session& session, Upkeep& upkeep)
    : Lane(session.page_bytes() - sizeof(PageHeader), session.path()),
      session_(session),
      region_(session.region()),
      upkeep_(upkeep),
      slot_(region_),
      lobby_(region_, slot_.index()),
      turn_(region_->commit_turn, slot_.index()),
      checkpoint_watch_(region_->checkpoint_turn, slot_.index()),
      gate_(region_, slot_.index()),
      throttle_(session.log()),
      appender_(session.log(), slot_),
      cache_(session),
      editor_(session, cache_, turn_) {}

PageRef SlotLane::read(PageId id) {
  INVARIANT(pinned_ != 0);
  return PageRef(cache_.read(id, pinned_, true));
}

void SlotLane::read_into(PageId id, MutableBytes body) {
  INVARIANT(pinned_ != 0);
  cache_.read_into(id, pinned_, true, body);
}

void SlotLane::prefetch(PageId first, uint32_t count) {
  cache_.prefetch(first, count);
}

// Register, then recheck: a checkpointer publishes its target and then scans the snapshots, so either it
// sees ours or we see its target.
Position SlotLane::pin(Start start) {
  if (start == Start::settled) appender_.settled_head();
  const bool ordered = start != Start::durable || planted("snapshot_not_durable");
  do {
    pinned_ = ordered ? region_->indexed.load() : region_->durable.load();
    slot_->snapshot.store(pinned_);
  } while (region_->target.load() > pinned_ && !planted("snapshot_without_recheck"));
  slot_->snapshot_since.set(platform::now());
  return pinned_;
}

bool SlotLane::pin_at(Position position) {
  slot_->snapshot.store(pinned_ = position);
  slot_->snapshot_since.set(platform::now());
  if (region_->target.load() > position) unpin();
  return pinned_ != 0;
}

void SlotLane::unpin() noexcept {
  if (std::exchange(pinned_, 0) != 0) slot_->snapshot.store(0);
}

void SlotLane::count_conflict() {
  slot_->conflicts.add();
  lost_conflict_ = true;
}

void SlotLane::begin_exclusive(const Deadline& deadline) {
  session_.check_writable();
  gate_.acquire(deadline);
  appender_.settled_head();  // so that a snapshot at Start::ordered is the newest there will be
}

// One who has been displaced asks for more patience, so a slow commit is not starved.
void SlotLane::take_turn(uint32_t doublings, const Deadline& deadline) {
  for (Nanos poll_at = 0;;) {
    const Lease::Attempt attempt = turn_.try_take(turn_patience, doublings);
    if (attempt == Lease::Attempt::taken_over) {
      reached("commit.takeover");
      region_->counters.commit_takeovers.add();
    }
    if (attempt != Lease::Attempt::refused) return;
    const Nanos now = platform::now();
    if (now >= poll_at && std::exchange(poll_at, now + Deadline::poll_interval) != 0) {
      deadline.check(path(), "a turn to commit");
    }
    // On a busy machine a yield can cost milliseconds, far more than waiting out the usual patience.
    if (turn_.stalled_for() < turn_patience) {
      platform::spin_once();
    } else {
      platform::yield();
    }
  }
}

void SlotLane::hold_turn(Nanos patience, const Deadline& deadline) {
  keeps_turn_ = true;
  if (!turn_.renew()) take_turn(std::bit_width(static_cast<uint64_t>(patience / turn_patience)), deadline);
}

void SlotLane::release_turn() noexcept {
  keeps_turn_ = false;
  turn_.release();
}

// Builds the commit on the newest pages, which `head` is set to.
SlotLane::Obstacle SlotLane::draft(const Build& build, Head& head) {
  editor_.end(std::nullopt);
  head = appender_.settled_head();
  if (gate_.closed_to_me()) return Obstacle::exclusive;
  editor_.begin(head.end());
  return build(editor_) ? Obstacle::none : Obstacle::declined;
}

SlotLane::Obstacle SlotLane::try_commit(const Build& build, uint32_t displacements, const Deadline& deadline,
                                        Position& end) {
  std::optional<Position> ordered;
  const bool has_turn = turn_.renew();
  // One who lost a conflict has queued already, and while it queued again its reads would go stale again.
  if (!std::exchange(lost_conflict_, false) && displacements == 0 && !has_turn) lobby_.enter();
  cache_.keep_versions_for(pinned_);
  const ScopeExit finish([&]() noexcept {
    if (!keeps_turn_) turn_.release();
    lobby_.leave();
    cache_.keep_versions_for(0);
    editor_.end(ordered);
  });
  const RecordEncoder encode = [this](Buffer& record, Position position, StagedAt staged) {
    editor_.encode(record, position, staged);
    last_record_bytes_ = record.size();
  };

  Head head;
  bool staged = false;
  if (!has_turn && !sometimes("commit.no_rehearsal")) {
    if (const Obstacle obstacle = draft(build, head); obstacle != Obstacle::none) return obstacle;
    staged = !editor_.empty() && appender_.try_stage(head, encode);
  }
  if (!has_turn) take_turn(displacements, deadline);
  staged = staged && region_->head.load() == head.word;
  if (!staged) {
    if (const Obstacle obstacle = draft(build, head); obstacle != Obstacle::none) return obstacle;
    end = head.end();
    if (editor_.empty()) {
      fence_committers(region_);
      return Obstacle::none;
    }
  }
  switch (staged ? appender_.order_staged(head)
                 : appender_.try_append(head, RecordKind::commit, Room::for_commits, encode)) {
    case Appender::Outcome::ordered:
      ordered = end = head.end();
      throttle_.after_commit(end, last_record_bytes_);
      return Obstacle::none;
    case Appender::Outcome::displaced:
      return Obstacle::displaced;
    case Appender::Outcome::staging_full:
      return Obstacle::staging_full;
    case Appender::Outcome::log_full:
    case Appender::Outcome::too_large:  // only for its links to neighbours, which a checkpoint ends
      break;
  }
  return Obstacle::log_full;
}

void SlotLane::make_room(const Deadline& deadline) {
  deadline.check(path(), "room in the log, which is at Options::log_bytes_max");
  upkeep_.make_room(deadline);
}

std::optional<Position> SlotLane::commit(const std::function<bool(PageEditor&)>& build,
                                         const Deadline& deadline) {
  session_.check_writable();
  while (!session_.mark_in_use(appender_, deadline)) make_room(deadline);
  throttle_.before_commit(deadline);
  const ScopeExit stop_waiting([&]() noexcept { gate_.stop_waiting(); });
  Position end = 0;
  for (uint32_t displacements = 0;;) {
    Obstacle obstacle = Obstacle::displaced;
    try {
      obstacle = try_commit(build, displacements, deadline, end);
    } catch (const Overtaken&) {
      reached("commit.overtaken");
    }
    switch (obstacle) {
      case Obstacle::none:
        slot_->commits.add();
        upkeep_.nudge_if_needed(checkpoint_watch_);
        return end;
      case Obstacle::declined:
        return std::nullopt;
      case Obstacle::displaced:
        if (++displacements > Lease::doublings_max) deadline.check(path(), "a turn to commit");
        break;
      case Obstacle::exclusive:
        turn_.release();
        gate_.wait_until_open(deadline);
        break;
      case Obstacle::staging_full:
        appender_.await_staging(deadline);
        break;
      case Obstacle::log_full:
        turn_.release();
        make_room(deadline);
        break;
    }
  }
}

void SlotLane::await_durable(Position position, const Deadline& deadline) {
  if (position <= region_->durable.load()) return;
  if (position > region_->head.key())
    fail(Errc::invalid_argument, path(), "no commit has position ", position);
  const Nanos start = platform::now();
  try {
    appender_.await_durable(position, deadline);
  } catch (const std::exception& error) {
    if (position <= region_->durable.load()) return;
    const auto* ours = dynamic_cast<const Error*>(&error);
    const bool failed = ours == nullptr || (ours->code() != Errc::busy && ours->code() != Errc::interrupted);
    fail(Errc::outcome_unknown, path(), "the commit was ordered, but ",
         failed ? concat("its flush failed (", error.what(), ")") : "the wait for its flush was cut short",
         "; it may yet take effect, so read the data to find out");
  }
  slot_->commit_wait_ns.add(platform::now() - start);
}

}  // namespace wharf
