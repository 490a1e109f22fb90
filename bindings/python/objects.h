// The C++ halves of the Python classes.
//
// The engine lets one thread at a time use a transaction and its cursors. The GIL sees to that, because
// a transaction is taken out of Python's reach, and its cursors are closed, before the GIL is released. Only a
// read that waits for the disk does otherwise, and that holds the transaction's Turn.
#pragma once

#include <list>

#include "python/disk_waits.h"
#include "python/handle.h"
#include "wharf/records.h"

namespace wharf::python {

struct CursorObject;

// A Snapshot or a Transaction.
struct TransactionObject {
  ~TransactionObject();

  void await_turn() {
    if (!turn.await()) fail_ended();
  }
  // Run no Python code between these and the use of their results.
  Snapshot& reading() {
    await_turn();
    if (reader == nullptr) fail_ended();
    return *reader;
  }
  Transaction& writing() {
    await_turn();
    if (writer == nullptr) fail_ended();
    return *writer;
  }
  // Returns `call(reading())`, which may release the GIL.
  auto read(const auto& call) {
    Snapshot& from = reading();
    const Reading under_way(turn);
    return call(from);
  }
  // The same for a write, which may have to read first.
  auto write(const auto& call) {
    Transaction& to = writing();
    const Reading under_way(turn);
    return call(to);
  }
  void end() noexcept;
  void refuse_dropped_work() const;
  [[noreturn]] static void fail_ended();

  Turn turn;
  Snapshot* reader = nullptr;
  Transaction* writer = nullptr;
  bool in_update = false;
  Ref token;                      // started_work.h
  const void* watcher = nullptr;  // the context of the task or thread that began the watch; only to compare
  Ref handovers;                  // a dict of what was given to other threads; started_work.h
  Ref dropped_work;               // describes work that was to do part of it, and never will
  // At most one of these is set.
  std::optional<Snapshot> snapshot;
  std::optional<Transaction> transaction;
  std::list<CursorObject*> cursors;
};

struct CursorObject {
  enum class Next { start, current, step };  // what iteration does before it yields

  ~CursorObject();
  TransactionObject& transaction() const { return Object<TransactionObject>::of(owner.get()); }
  Cursor& open() {
    transaction().await_turn();
    if (!cursor) TransactionObject::fail_ended();
    return *cursor;
  }
  // Returns `call(open())`, which may release the GIL.
  auto read(const auto& call) {
    Cursor& from = open();
    const Reading under_way(transaction().turn);
    return call(from);
  }

  Ref owner;  // so that `for row in db.snapshot().scan(table)` works
  std::list<CursorObject*>::iterator place;
  std::optional<Cursor> cursor;
  Next next = Next::start;
  bool reverse = false;
  bool keys_only = false;
  Ref row;  // the last tuple yielded
  // A wharf.Found has these in place of `cursor`.
  std::optional<records::Found> found;
  Ref records;
};

Ref wrap_snapshot(Snapshot snapshot);
Ref wrap_transaction(Transaction transaction);
bool is_transaction(PyObject* object);
Ref update_many(DatabaseObject& self, const Arguments& arguments);
Ref open_cursor(PyObject& transaction, const Arguments& arguments);

void add_database_type(PyObject* module);
void add_transaction_types(PyObject* module);
void add_cursor_type(PyObject* module);
void add_records_types(PyObject* module);  // after the others

}  // namespace wharf::python
