// A connection's snapshot or transaction: how it begins, waits and ends. It knows nothing of what is stored.
//
// It begins on durable commits, unless it has the turn. Once it has the turn or has moved on, it may see later ones, and
// nothing that it reads may be shown before `secure` or `await_durable`.
#pragma once

#include <optional>
#include <vector>

#include "api/for_bindings.h"
#include "sqlite/busy_handler.h"
#include "sqlite/cluster_wait.h"
#include "sqlite/handles.h"
#include "sqlite_rows/store/calls.h"
#include "wharf/interactive.h"

namespace wharf::sqlite_rows {

[[noreturn]] void fail_conflict();

// The calls that are named like those of calls.h do what they say. The engine's cursors last until the next one of them that
// ends, undoes or moves anything.
class View {
 public:
  View(const sqlite::Handle& handle, const sqlite::BusyHandler& busy_handler)
      : handle_(handle), busy_handler_(busy_handler) {}

  RowsAccess access() const { return access_; }
  Snapshot* reader();  // null for a file that has no bytes yet
  InteractiveTransaction& writer();
  uint32_t data_version() const { return data_version_; }

  bool has_other_hosts() const;  // that write for this one
  bool is_in_quorum() const;

  void begin(RowsAccess access);
  void take_turn();
  void open_savepoints(size_t count);
  void release(int savepoint);
  bool roll_back_to(int savepoint);  // false if nothing has been written since
  // Locks and checks what it has used. After a conflict here, or in `catch_up`, it keeps its locks.
  void prepare_commit();
  void catch_up();  // with the newest commit
  void commit(bool keeps_view);
  void keep_only_view();
  void end() noexcept;

  void set_kind(uint64_t kind);
  void note_step(uint64_t code);
  void let_reader_move();
  void mark();
  bool secure();
  bool retract();
  void await_durable();
  size_t read_notes() const { return transaction_ ? count_read_notes(*transaction_) : 0; }
  bool may_have_written() const { return !savepoints_.empty(); }
  // For an optimistic one that has only read. From then on it can write only if nothing has been committed since its view.
  void become_snapshot();
  void leave_unnoted(Table table);  // if it has become that. It is for the engine's later cursors
  void keep_locks(bool keeps);
  bool has_kept_locks() const { return parked_.has_value(); }
  void note_repeat(bool showed_the_same);
  bool is_steady() { return transaction_ && transaction_->is_steady(); }

 private:
  bool is_standby() const { return handle_.presumed_role() == Role::standby; }
  std::chrono::nanoseconds more_time() const;
  InteractiveTransaction adopt(Transaction begun);
  InteractiveTransaction begin_transaction();
  std::optional<InteractiveTransaction> try_begin_optimistic(bool will_write);
  template <class Work>
  auto waiting_for_turn(const Work& work);
  InteractiveTransaction begin_in_turn();
  bool is_only_upkeep(const DataVersion& from, const DataVersion& to) const;  // that lies between them
  void note_point();
  Ticket commit_patiently(InteractiveTransaction& transaction);
  void become_reader(Snapshot snapshot);

  const sqlite::Handle& handle_;
  const sqlite::BusyHandler& busy_handler_;
  sqlite::ClusterWait* cluster_wait_ = nullptr;  // while it waits for the turn
  RowsAccess access_ = ROWS_NO_ACCESS;
  std::optional<Snapshot> snapshot_;
  std::optional<InteractiveTransaction> transaction_;
  std::optional<InteractiveTransaction> parked_;  // between its rollback and its replay
  std::optional<InteractiveTransaction> guard_;   // has all locks, for a turn on a standby
  bool keeps_locks_ = false;
  uint64_t kind_ = 0;
  std::vector<Savepoint> savepoints_;  // the first marks the start. There are none until it may write
  size_t savepoints_at_mark_ = 0;
  std::optional<DataVersion>
      known_;  // what the program has seen. After its own commit, which may open one, it has no epoch
  uint32_t data_version_ = 0;
};

}  // namespace wharf::sqlite_rows
