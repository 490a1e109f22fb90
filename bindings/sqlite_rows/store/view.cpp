#include "sqlite_rows/store/view.h"

#include <utility>

#include "sqlite/cluster_wait.h"
#include "sqlite/wait_limit.h"
#include "sqlite_rows/store/refusal.h"

namespace wharf::sqlite_rows {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// A commit that gives up loses its whole transaction. So even with no busy timeout it outwaits others' short turns.
constexpr auto commit_wait_min = 1s;

}  // namespace

Snapshot* View::reader() {
  if (access_ == ROWS_NO_ACCESS)
    throw Refusal("this query's transaction has ended; run the query again", SQLITE_ABORT_ROLLBACK);
  if (transaction_) return &*transaction_;
  return snapshot_ ? &*snapshot_ : nullptr;
}

Transaction& View::writer() {
  if (!transaction_) throw Refusal("this statement's transaction has ended", SQLITE_ABORT_ROLLBACK);
  return *transaction_;
}

Transaction View::wait_for_turn() {
  Database database = handle_.database();
  sqlite::ClusterWait wait(database, busy_handler_);
  return database.begin_exclusive({.timeout = 0ns, .more_time = [&] { return wait.more_time(); }});
}

std::optional<Transaction> View::try_begin_optimistic() {
  if (handle_.presumed_role() == Role::standby) return std::nullopt;
  try {
    return handle_.database().begin_durable();
  } catch (const Error& error) {
    if (error.code() != Errc::not_primary && error.code() != Errc::read_only) throw;
    return std::nullopt;  // a write will meet the same error, as it asks for the turn
  }
}

void View::begin(RowsAccess access) {
  end();
  if (access == ROWS_EXCLUSIVE) {
    transaction_ = wait_for_turn();
  } else if (!handle_.is_empty()) {
    Database database = handle_.database();
    const sqlite::ClusterWait wait(database, busy_handler_);
    if (access == ROWS_OPTIMISTIC) transaction_ = try_begin_optimistic();
    if (!transaction_) snapshot_ = database.snapshot();
  }
  access_ = transaction_ ? access : ROWS_SNAPSHOT;
  const Point point = reader() != nullptr ? reader()->point() : Point{};
  if (std::exchange(known_, point) != point) ++data_version_;
}

void View::take_turn() {
  if (access_ == ROWS_EXCLUSIVE) return;
  const auto fail = [] {
    throw Error(Errc::conflict, "another commit has been made since this transaction began");
  };
  if (!savepoints_.empty()) fail();
  Transaction turn = wait_for_turn();
  if (reader() == nullptr || turn.point() != reader()->point()) fail();
  snapshot_.reset();
  transaction_ = std::move(turn);
  access_ = ROWS_EXCLUSIVE;
}

void View::open_savepoints(size_t count) {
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

// The busy timeout is for another's turn, and must not cut a slow flush short. So the flush is awaited apart.
Ticket View::order(Transaction& transaction) {
  Clock::time_point granted_until = Clock::now() + commit_wait_min;
  const sqlite::WaitLimit limit([&] {
    while (granted_until < Clock::now()) {
      const std::chrono::nanoseconds more = busy_handler_.more_time();
      if (more == 0ns) return true;
      granted_until += more;
    }
    return false;
  });
  return transaction.commit_deferred();
}

void View::become_reader(Snapshot snapshot) {
  end();
  snapshot_ = std::move(snapshot);
  access_ = ROWS_SNAPSHOT;
}

void View::commit(bool keeps_view) {
  const bool is_exclusive = access_ == ROWS_EXCLUSIVE;
  Transaction transaction = std::move(writer());
  end();
  if (keeps_view && is_exclusive) {
    Snapshot after = transaction.commit_and_read();
    known_ = after.point();
    return become_reader(std::move(after));
  }
  Database database = handle_.database();
  const Position began_at = transaction.position();
  const Point before = transaction.point();
  const Ticket ticket = is_exclusive ? transaction.commit_deferred() : order(transaction);
  database.wait(ticket);
  // The commit stands, so nothing from here on may fail it. Without a view its queries fail, and without `known_` the
  // data version changes.
  try {
    const Point made = ticket.position == began_at ? before : database.point_of(ticket);
    if (made.number <= before.number + 1) known_ = made;
    if (!keeps_view) return;
    if (Snapshot after = database.snapshot(); after.point() == made) become_reader(std::move(after));
  } catch (const std::exception&) {
    known_.reset();
  }
}

void View::keep_only_view() {
  roll_back_to(-1);
  savepoints_.clear();
  if (access_ != ROWS_EXCLUSIVE) return;
  Transaction unchanged = std::move(writer());
  end();
  become_reader(unchanged.commit_and_read());
}

void View::end() noexcept {
  access_ = ROWS_NO_ACCESS;
  savepoints_.clear();
  transaction_.reset();
  snapshot_.reset();
}

}  // namespace wharf::sqlite_rows
