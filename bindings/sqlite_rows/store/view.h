// A connection's snapshot or transaction: how it begins, waits and ends. It knows nothing of what is stored.
//
// It only ever sees durable commits, so nothing that it reads needs a wait before it is shown.
#pragma once

#include <optional>
#include <vector>

#include "sqlite/busy_handler.h"
#include "sqlite/handles.h"
#include "sqlite_rows/store/calls.h"

namespace wharf::sqlite_rows {

// The calls that are named like those of calls.h do what they say. The engine's cursors last until the next one of them.
class View {
 public:
  View(const sqlite::Handle& handle, const sqlite::BusyHandler& busy_handler)
      : handle_(handle), busy_handler_(busy_handler) {}

  RowsAccess access() const { return access_; }
  Snapshot* reader();  // null for a file that has no bytes yet
  Transaction& writer();
  uint32_t data_version() const { return data_version_; }

  void begin(RowsAccess access);
  void take_turn();
  void open_savepoints(size_t count);
  void release(int savepoint);
  bool roll_back_to(int savepoint);  // false if nothing has been written since
  void commit(bool keeps_view);
  void keep_only_view();
  void end() noexcept;

 private:
  Transaction wait_for_turn();
  std::optional<Transaction> try_begin_optimistic();
  Ticket order(Transaction& transaction);
  void become_reader(Snapshot snapshot);

  const sqlite::Handle& handle_;
  const sqlite::BusyHandler& busy_handler_;
  RowsAccess access_ = ROWS_NO_ACCESS;
  std::optional<Snapshot> snapshot_;
  std::optional<Transaction> transaction_;
  std::vector<Savepoint> savepoints_;  // the first marks the start. There are none until it may write
  std::optional<Point> known_;  // the last commit that the program could know of, with none unknown before it
  uint32_t data_version_ = 0;
};

}  // namespace wharf::sqlite_rows
