#include "sqlite_rows/store/view.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "api/for_bindings.h"
#include "sqlite/wait_limit.h"
#include "sqlite_rows/store/refusal.h"

namespace wharf::sqlite_rows {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// A commit that gives up loses its whole transaction. So even with no busy timeout it outwaits others' short turns.
constexpr auto commit_wait_min = 1s;

}  // namespace

void fail_conflict() {
  throw Error(Errc::conflict, "another commit has changed what this transaction read");
}

Snapshot* View::reader() {
  if (access_ == ROWS_NO_ACCESS)
    throw Refusal("this query's transaction has ended; run the query again", SQLITE_ABORT_ROLLBACK);
  if (transaction_) return &*transaction_;
  return snapshot_ ? &*snapshot_ : nullptr;
}

InteractiveTransaction& View::writer() {
  if (!transaction_) throw Refusal("this statement's transaction has ended", SQLITE_ABORT_ROLLBACK);
  return *transaction_;
}

std::chrono::nanoseconds View::more_time() const {
  return cluster_wait_ != nullptr ? cluster_wait_->more_time() : busy_handler_.more_time();
}

InteractiveTransaction View::adopt(Transaction begun) {
  InteractiveTransaction transaction(std::move(begun), [this] { return more_time(); });
  transaction.set_kind(kind_);
  return transaction;
}

InteractiveTransaction View::begin_transaction() {
  if (!parked_) return adopt(handle_.database().begin_durable());
  InteractiveTransaction transaction = std::move(*parked_);
  parked_.reset();
  transaction.restart();
  return transaction;
}

std::optional<InteractiveTransaction> View::try_begin_optimistic(bool will_write) {
  if (Database database = handle_.database();
      is_standby() && (!forwards_writes(database) || (!will_write && has_local_reads(database))))
    return std::nullopt;
  try {
    return begin_transaction();
  } catch (const Error& error) {
    if (error.code() != Errc::not_primary && error.code() != Errc::read_only) throw;
    return std::nullopt;  // a write will meet the same error, as it asks for the turn
  }
}

template <class Work>
auto View::waiting_for_turn(const Work& work) {
  sqlite::ClusterWait wait(handle_.database(), busy_handler_);
  cluster_wait_ = &wait;
  const std::unique_ptr<View, decltype([](View* view) { view->cluster_wait_ = nullptr; })> at_end(this);
  return work();
}

// A standby's turn is the primary's to give, and only to a transaction that begins with it.
InteractiveTransaction View::begin_in_turn() {
  return waiting_for_turn([&] {
    if (!is_standby()) {
      InteractiveTransaction transaction = begin_transaction();
      if (transaction.make_exclusive()) return transaction;
    }
    parked_.reset();
    std::optional<InteractiveTransaction> guard =
        has_other_hosts() ? try_begin_optimistic(true) : std::nullopt;
    if (guard) guard->lock_everything();
    InteractiveTransaction turn = adopt(
        handle_.database().begin_exclusive({.timeout = 0ns, .more_time = [this] { return more_time(); }}));
    guard_ = std::move(guard);
    return turn;
  });
}

bool View::is_only_upkeep(const DataVersion& from, const DataVersion& to) const {
  if (from.point.epoch != to.point.epoch || from.rewritten_at != to.rewritten_at ||
      from.point.number >= to.point.number)
    return false;
  Database database = handle_.database();
  return skip_upkeep(database, from.point.number) >= to.point.number;
}

void View::note_point() {
  const DataVersion version = reader() != nullptr ? data_version_of(*reader()) : DataVersion{};
  if (known_ && known_->point.epoch == 0) known_->point.epoch = version.point.epoch;
  if (known_ != version && !(known_ && is_only_upkeep(*known_, version))) ++data_version_;
  known_ = version;
}

void View::begin(RowsAccess access) {
  end();
  if (access == ROWS_EXCLUSIVE) {
    transaction_ = begin_in_turn();
  } else if (!handle_.is_empty()) {
    Database database = handle_.database();
    const sqlite::ClusterWait wait(database, busy_handler_);
    if (access != ROWS_SNAPSHOT) transaction_ = try_begin_optimistic(access == ROWS_OPTIMISTIC);
    if (!transaction_) snapshot_ = database.snapshot();
  }
  access_ = !transaction_ ? ROWS_SNAPSHOT : access == ROWS_EXCLUSIVE ? access : ROWS_OPTIMISTIC;
  note_point();
}

void View::take_turn() {
  if (access_ == ROWS_EXCLUSIVE) return;
  if (access_ == ROWS_OPTIMISTIC && !is_standby()) {
    if (!waiting_for_turn([&] { return writer().make_exclusive(); })) fail_conflict();
  } else {
    // It begins again, so it must have written nothing, and nothing must have changed.
    if (!savepoints_.empty()) fail_conflict();
    if (transaction_) transaction_->unlock();
    InteractiveTransaction turn = begin_in_turn();
    const bool is_same =
        reader() != nullptr && (turn.point() == reader()->point() ||
                                is_only_upkeep(data_version_of(*reader()), data_version_of(turn)));
    if (!is_same) guard_.reset(), fail_conflict();
    snapshot_.reset();
    transaction_ = std::move(turn);
  }
  access_ = ROWS_EXCLUSIVE;
  note_point();
}

bool View::is_in_quorum() const {
  Database database = handle_.database();
  return is_quorum_member(database);
}

bool View::has_other_hosts() const {
  if (handle_.is_empty()) return false;
  Database database = handle_.database();
  return forwards_writes(database);
}

void View::set_kind(uint64_t kind) {
  kind_ = kind;
  if (transaction_) transaction_->set_kind(kind);
}

void View::note_step(uint64_t code) {
  if (access_ == ROWS_OPTIMISTIC) writer().note_step(code);
}

void View::let_reader_move() {
  if (access_ == ROWS_OPTIMISTIC) writer().let_reader_move();
}

void View::mark() {
  if (access_ != ROWS_OPTIMISTIC) return;
  writer().mark();
  savepoints_at_mark_ = savepoints_.size();
}

bool View::secure() {
  return !transaction_ || access_ == ROWS_SNAPSHOT || transaction_->secure();
}

bool View::retract() {
  writer().retract();
  savepoints_.resize(std::min(savepoints_.size(), savepoints_at_mark_));
  if (!writer().advance()) return false;
  note_point();
  return true;
}

void View::await_durable() {
  if (!transaction_) return;
  transaction_->await_durable();
  if (access_ == ROWS_EXCLUSIVE) std::ignore = transaction_->secure();  // it then notes no more reads
}

void View::become_snapshot() {
  writer().unlock();
  await_durable();
  access_ = ROWS_SNAPSHOT;
}

void View::leave_unnoted(Table table) {
  if (access_ == ROWS_SNAPSHOT && transaction_)
    transaction_->treat_reads(table, InteractiveTransaction::Reads::unnoted);
}

void View::keep_locks(bool keeps) {
  keeps_locks_ = keeps;
  if (!keeps) parked_.reset();
}

void View::note_repeat(bool showed_the_same) {
  if (auto& current = transaction_ ? transaction_ : parked_) current->note_repeat(showed_the_same);
}

void View::prepare_commit() {
  if (access_ != ROWS_OPTIMISTIC || writer().secure_for_commit()) return;
  keep_locks(true);
  fail_conflict();
}

void View::catch_up() {
  if (writer().advance()) return note_point();
  keep_locks(true);
  fail_conflict();
}

void View::open_savepoints(size_t count) {
  if (savepoints_.empty()) writer().mean_to_write();
  while (savepoints_.size() <= count) savepoints_.push_back(writer().savepoint());
}

void View::release(int savepoint) {
  if (savepoint + 1 < std::ssize(savepoints_)) savepoints_.resize(std::max(savepoint + 1, 1));
}

bool View::roll_back_to(int savepoint) {
  if (savepoint + 1 >= std::ssize(savepoints_)) return false;
  savepoints_.resize(savepoint + 2);
  writer().rollback_to(savepoints_.back());
  return true;
}

// The busy timeout is for another's turn, and must not cut a large commit or a slow flush short.
Ticket View::commit_patiently(InteractiveTransaction& transaction) {
  bool is_ordered = false;
  Clock::time_point granted_until = Clock::now() + commit_wait_min;
  Database database = handle_.database();
  const sqlite::WaitLimit limit([&] {
    if (is_ordered) return false;
    if (!has_exclusive_transaction(database))
      granted_until = std::max(granted_until, Clock::now() + commit_wait_min);
    while (granted_until < Clock::now()) {
      const std::chrono::nanoseconds more = busy_handler_.more_time();
      if (more == 0ns) return true;
      granted_until += more;
    }
    return false;
  });
  return transaction.commit_and_tell([&] { is_ordered = true; });
}

void View::become_reader(Snapshot snapshot) {
  end();
  snapshot_ = std::move(snapshot);
  access_ = ROWS_SNAPSHOT;
}

void View::commit(bool keeps_view) {
  const bool is_exclusive = access_ == ROWS_EXCLUSIVE;
  InteractiveTransaction transaction = std::move(writer());
  transaction_.reset();
  const std::optional<InteractiveTransaction> guard = std::exchange(guard_, std::nullopt);
  end();
  const Position began_at = transaction.position();
  Database database = handle_.database();
  // Any other commit will show as a higher number than that.
  const auto note_own_commit = [&](Position position) {
    if (known_ && position != began_at)
      known_->point = {.number = skip_upkeep(database, known_->point.number) + 1};
  };
  if (keeps_view && is_exclusive) {
    Snapshot after = transaction.commit_and_read();
    note_own_commit(after.position());
    return become_reader(std::move(after));
  }
  const Point before = keeps_view ? transaction.point() : Point{};
  const Ticket ticket = is_exclusive ? transaction.commit_and_tell([] {}) : commit_patiently(transaction);
  note_own_commit(ticket.position);
  if (!keeps_view) return;
  // The commit stands, so nothing from here on may fail it. Without a view its queries fail.
  try {
    const Point made = ticket.position == began_at ? before : database.point_of(ticket);
    if (Snapshot after = database.snapshot(); after.point() == made) become_reader(std::move(after));
  } catch (const std::exception&) {
    known_.reset();
  }
}

void View::keep_only_view() {
  roll_back_to(-1);
  savepoints_.clear();
  if (access_ == ROWS_OPTIMISTIC) {
    if (!keeps_locks_)
      writer().unlock();  // a virtual table's open blob counts as a query, even before a replay
    return await_durable();
  }
  if (access_ != ROWS_EXCLUSIVE) return;
  InteractiveTransaction unchanged = std::move(writer());
  end();
  become_reader(unchanged.commit_and_read());
}

void View::end() noexcept {
  if (keeps_locks_ && access_ == ROWS_OPTIMISTIC && transaction_) parked_ = std::move(transaction_);
  access_ = ROWS_NO_ACCESS;
  savepoints_.clear();
  transaction_.reset();
  guard_.reset();
  snapshot_.reset();
}

}  // namespace wharf::sqlite_rows
