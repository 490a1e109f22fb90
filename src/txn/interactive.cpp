#include "txn/interactive.h"

#include "base/hooks.h"
#include "base/scope_exit.h"
#include "shared/confirmed.h"
#include "txn/compare.h"
#include "txn/disclosure.h"
#include "txn/forward/outbox.h"

namespace wharf::txn {

Interactive::Interactive(Engine& engine, Workspace& workspace)
    : engine_(engine),
      workspace_(workspace),
      locker_(engine.handle()),
      numbers_(engine.handle().log().region(), locker_.table().counters()) {}

Interactive& Interactive::begin(Engine& engine, Workspace& workspace, Locker::MoreTime more_time) {
  std::unique_ptr<Workspace::Observer>& kept = workspace.kept_observer();
  if (!kept) kept = std::make_unique<Interactive>(engine, workspace);
  auto& interactive = static_cast<Interactive&>(*kept);
  interactive.more_time_ = std::move(more_time);
  workspace.begin_observing();
  workspace.reads().observer = &interactive;
  return interactive;
}

void Interactive::ended() noexcept {
  numbers_.leave();
  locker_.end();
  if (listener_ != nullptr) (*std::exchange(listener_, nullptr))();
  workspace_.reads().observer = nullptr;
  forget_reads();
  more_time_ = nullptr;
  treatments_.clear();
  savepoint_.reset();
  has_lost_ = has_shown_ = must_retract_ = false;
}

// ---- Its notes ----

Interactive::Reads Interactive::treatment_of(uint64_t table) const {
  const auto found = std::ranges::find(treatments_, table, &std::pair<uint64_t, Reads>::first);
  return found != treatments_.end() ? found->second : Reads::usual;
}

void Interactive::treat_reads(Table table, Reads treatment) {
  std::erase_if(treatments_, [&](const auto& other) { return other.first == table.id; });
  if (treatment != Reads::usual) treatments_.emplace_back(table.id, treatment);
}

void Interactive::will_change(size_t read, uint64_t table) {
  if (read >= statuses_.size()) statuses_.resize(read + 1);
  Status& status = statuses_[read];
  if (read < reads_at_mark_ && status.saved_at != marks_) {
    saved_.emplace_back(read, workspace_.reads().keys[read]);
    status.saved_at = marks_;
  }
  if (status.is_fresh) return;
  fresh_.push_back({static_cast<uint32_t>(read), treatment_of(table)});
  status.is_fresh = true;
}

void Interactive::wrote(uint64_t table, Bytes key) {
  if (!is_exclusive() && notes_reads_of(table))
    locker_.want_to_write(Lock::of_key(table, key, Lock::Mode::sole));
}

void Interactive::wrote(uint64_t table, KeyRange keys) {
  if (!is_exclusive() && notes_reads_of(table))
    locker_.want_to_write(Lock::of_range(table, keys, Lock::Mode::sole));
}

void Interactive::clear_fresh() noexcept {
  for (const Fresh& fresh : fresh_) statuses_[fresh.read].is_fresh = false;
  fresh_.clear();
}

void Interactive::forget_reads() noexcept {
  constexpr size_t kept_max = 256;
  workspace_.reads().clear();
  fresh_.clear();
  statuses_.clear();
  if (statuses_.capacity() > kept_max) statuses_.shrink_to_fit(), fresh_.shrink_to_fit();
  saved_.clear();
  reads_at_mark_ = 0;
}

// ---- Steps ----

void Interactive::mark() {
  if (std::exchange(must_retract_, false)) has_shown_ = true;  // its caller has kept that step all the same
  // A retraction must not end the savepoints that the caller has made since.
  if (!savepoint_ || !workspace_.is_latest(*savepoint_) ||
      writes_at_savepoint_ != workspace_.writes().version()) {
    if (!is_exclusive()) savepoint_ = workspace_.savepoint();
    writes_at_savepoint_ = workspace_.writes().version();
  }
  ++marks_;
  saved_.clear();
  reads_at_mark_ = workspace_.reads().keys.size();
}

void Interactive::retract() {
  if (!savepoint_ || is_exclusive())
    fail(Errc::invalid_argument, workspace_.handle().path(),
         "retract needs a mark, in a transaction that is not exclusive");
  reached("interactive.retracts");
  must_retract_ = false;
  workspace_.rollback_to(*savepoint_);
  ReadSet& reads = workspace_.reads();
  for (const auto& [index, read] : saved_) reads.keys[index] = read;
  reads.truncate(reads_at_mark_);
  std::erase_if(fresh_, [&](const Fresh& fresh) { return fresh.read >= reads_at_mark_; });
  statuses_.resize(std::min(statuses_.size(), reads_at_mark_));
}

bool Interactive::is_durable() const {
  return is_plainly_confirmed(workspace_.handle().log().region(), workspace_.position());
}

// Compares the fresh reads with the newest snapshot of that sort.
bool Interactive::fresh_reads_hold(Start start) {
  const bool is_earlier = start == Start::durable;
  const LogPosition since = is_earlier ? workspace_.handle().confirmed() : workspace_.position();
  const auto is_unchanged = [&](PageId page) { return workspace_.lane().unchanged_since(page, since); };
  const ReadSet& reads = workspace_.reads();
  const View own = workspace_.view();
  Handle::LanePtr lane(nullptr, {&workspace_.handle()});
  const auto other = [&]() -> View {
    if (!lane) {
      lane = workspace_.second_lane();
      lane->pin(start);
      other_catalog_.refresh(*lane);
    }
    return {*lane, other_catalog_};
  };
  const bool has_same_tables =
      is_unchanged(tree::root_page) || other().catalog.stamp() == own.catalog.stamp();
  if (!has_same_tables && !same_catalog(reads, other())) return false;
  const bool hold = std::ranges::all_of(fresh_, [&](const Fresh& fresh) {
    const Read& read = reads.keys[fresh.read];
    if (is_earlier && fresh.treatment != Reads::usual) return true;
    const bool has_same_shape =
        has_same_tables || (other().shape(read.table) == own.shape(read.table) &&
                            other().catalog.leaks_version() == own.catalog.leaks_version());
    if (has_same_shape && std::ranges::all_of(read.leaves, is_unchanged)) return true;
    if (!other().shape(read.table).exists()) return false;
    return read.is_point() ? same_row(own, other(), read.table, read.begin)
                           : same_rows(own, other(), read.table, read.range());
  });
  return hold && !workspace_.has_met_rewrite();
}

void Interactive::await_flush(LogPosition position) {
  reached("interactive.awaits_flush");
  locker_.set_busy(true);
  const ScopeExit at_end([&]() noexcept { locker_.set_busy(false); });
  engine_.await_read_durable(workspace_.lane(), position);
  if (position == workspace_.position()) workspace_.check_was_latest(workspace_.handle().deadline());
}

// The flush that is under way is often enough, though the snapshot goes further.
void Interactive::await_fresh_reads() {
  Handle& handle = workspace_.handle();
  const Region& region = handle.log().region();
  // Whoever begins after a reader's first result must see all that the reader will.
  if (!is_durable() && !is_exclusive() && locker_.keeps_view()) return await_flush(workspace_.position());
  for (bool is_first = !is_node(region);; is_first = false) {
    if (is_durable() || fresh_reads_hold(Start::durable)) return;
    const LogPosition under_way = region->flush.waiters.flushing.key();
    const bool is_partial = is_first && under_way > handle.confirmed() && under_way < workspace_.position();
    await_flush(is_partial ? under_way : workspace_.position());
    if (!is_partial) return;
  }
}

// Returns whether any of them is not locked yet.
bool Interactive::want_fresh_reads() {
  bool lacks_locks = false;
  for (const Fresh& fresh : fresh_) {
    const Read& read = workspace_.reads().keys[fresh.read];
    if (fresh.treatment == Reads::unlocked || (read.is_point() ? read.begin.empty() : read.range().empty()))
      continue;
    lacks_locks |=
        locker_.want_to_read(read.is_point() ? Lock::of_key(read.table, read.begin, Lock::Mode::shared)
                                             : Lock::of_range(read.table, read.range(), Lock::Mode::shared));
  }
  return lacks_locks;
}

bool Interactive::secure(bool will_show) {
  const bool has_writes = !workspace_.writes().tables().empty();
  if (!will_show && workspace_.writes().row_count() == 0) return true;  // its place is at its snapshot
  if (has_lost_ && has_writes) return false;
  const ReadSet& reads = workspace_.reads();
  if (!is_exclusive()) {
    // The reads stay fresh, in case it writes after all.
    if (has_lost_ || !locker_.is_worth_locking(reads.keys.size())) {
      reached("interactive.goes_without_locks");
      locker_.release();
      if (will_show) await_fresh_reads();
      has_shown_ = has_shown_ || will_show;
      return true;
    }
    const bool was_robbed = locker_.has_lost_locks();
    const bool has_view = has_shown_ || locker_.has_later_steps();
    const bool needs_newest = !has_view && locker_.prepare_first_result();
    // A round trip is worth making only for a read. The locks of its writes go with the next.
    const bool acquires =
        want_fresh_reads() || needs_newest || was_robbed || !will_show || !workspace_.forwarding().is_on;
    if (acquires) locker_.acquire(workspace_, will_show, more_time_);
    const bool is_behind = needs_newest && workspace_.position() < workspace_.handle().ordered();
    if (is_behind || !(was_robbed ? all_reads_hold() : fresh_reads_hold(Start::ordered))) {
      // A reader may count on the view that it had at its first result.
      must_retract_ = !has_view || !locker_.give_up_if_reader();
      if (!must_retract_) await_fresh_reads();
      return !must_retract_;
    }
    if (acquires && will_show) locker_.note_shown();
  }
  if (!will_show) return locker_.end_turn(), true;
  await_fresh_reads();
  has_shown_ = true;
  clear_fresh();
  if (is_exclusive() && is_durable()) workspace_.stop_noting();
  return true;
}

void Interactive::lock(Table table, Bytes key) {
  if (is_exclusive()) return;
  locker_.want_to_write(Lock::of_key(table.id, key, Lock::Mode::sole));
  locker_.acquire(workspace_, false, more_time_);
}

void Interactive::lock_everything() {
  locker_.want_everything();
  locker_.acquire(workspace_, false, more_time_);
}

// Such rows share their lock, so they wait only for those who have locked one alone. That is not worth a round trip.
bool Interactive::keep_highest(Table table, Bytes key, size_t number_bytes) {
  if (!workspace_.keep_highest(table, key, number_bytes)) return false;
  if (!workspace_.forwarding().is_on) locker_.want(Lock::of_key(table.id, key, Lock::Mode::shared));
  return true;
}

// ---- Moving ----

// Unlike Workspace::advance, it changes nothing.
bool Interactive::all_reads_hold() {
  if (untouched(workspace_.reads(), workspace_.lane(), workspace_.position()))
    return !workspace_.has_met_rewrite();
  const Handle::LanePtr lane = workspace_.second_lane();
  lane->pin(Start::ordered);
  other_catalog_.refresh(*lane);
  std::vector<size_t> counters;
  Validation validation{.lane = *lane,
                        .snapshot = workspace_.position(),
                        .before = workspace_.view(),
                        .after = {*lane, other_catalog_},
                        .changed_counters = counters,
                        .on_progress = [] {}};
  return validation.run(workspace_.reads()) == Verdict::holds && !workspace_.has_met_rewrite();
}

bool Interactive::advance() {
  if (is_exclusive()) return true;
  if (has_lost_) return false;
  has_lost_ = true;  // should it throw, some notes are of the one snapshot and some of the other
  const Deadline deadline = workspace_.handle().deadline();
  CatchUp catch_up(deadline);
  std::vector<size_t> counters;
  has_lost_ = !workspace_.advance(counters, catch_up, true);
  reached("interactive.advances");
  savepoint_.reset();  // the saved reads list the old snapshot's leaves
  return !has_lost_;
}

void Interactive::restart() {
  if (is_exclusive())
    fail(Errc::invalid_argument, workspace_.handle().path(), "an exclusive transaction cannot restart");
  has_lost_ = true;  // should it throw
  must_retract_ = false;
  forget_reads();
  treatments_.clear();
  savepoint_.reset();
  workspace_.restart();
  has_lost_ = false;
}

bool Interactive::make_exclusive() {
  if (is_exclusive()) return true;
  if (has_lost_ || workspace_.forwarding().is_on) return false;
  await_fresh_reads();  // their notes will go
  Committer& committer = workspace_.lane().committer();
  const ScopeExit unless_exclusive([&]() noexcept {
    if (is_exclusive()) return;
    committer.end_exclusive();
    locker_.drop_everything();
  });
  lock_everything();

  const Deadline usual = workspace_.handle().deadline();
  Deadline deadline = usual.for_step(0);
  if (more_time_) deadline.extend_by(more_time_);
  diag::Stopwatch& stopwatch = workspace_.stopwatch();
  stopwatch.enter(diag::Phase::exclusive);
  engine_.claims().await_elders(nullptr, {.began_at = workspace_.handle().ordered()}, deadline, stopwatch);
  committer.begin_exclusive(deadline);
  stopwatch.enter(diag::Phase::body);
  if (!all_reads_hold()) return false;

  reached("interactive.becomes_exclusive");
  has_lost_ = true;  // should it throw
  forget_reads();
  workspace_.become_exclusive();
  has_lost_ = false;
  stopwatch.note_exclusive();
  Disclosure(workspace_.handle().log().region()).withdraw();
  if (is_durable()) workspace_.stop_noting();
  return true;
}

void Interactive::before_commit() {
  if (has_lost_ && workspace_.writes().row_count() != 0) {
    fail(Errc::conflict, workspace_.handle().path(),
         "another commit changed what this transaction read; nothing was committed, so run it again");
  }
  // A large commit's own reads need no notes, and validating would take it off the lane that has the gate.
  workspace_.reads().observer = nullptr;
  if (!is_exclusive()) return;
  forget_reads();
  workspace_.stop_noting();
}

std::optional<uint64_t> Interactive::draw_number(Table table, uint64_t floor) {
  std::optional<uint64_t> remainder;
  if (workspace_.forwarding().is_on) {
    remainder = forward::Outbox(workspace_.handle().log().region())->remainder.get();
  } else if (locker_.table().remainders().are_in_use()) {
    remainder = 0;
  }
  return numbers_.draw(table.id, floor, workspace_.lane().snapshot_end().commit, remainder);
}

}  // namespace wharf::txn
