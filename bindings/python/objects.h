// The C++ halves of the Python classes.
//
// The engine lets one thread at a time use a transaction and its cursors. The GIL sees to that, because
// a transaction is taken out of Python's reach, and its cursors are closed, before the GIL is released.
#pragma once

#include <list>

#include "python/handle.h"

namespace wharf::python {

struct CursorObject;

// A Snapshot or a Transaction.
struct TransactionObject {
  ~TransactionObject() { end(); }

  Snapshot& reading() const {
    if (reader == nullptr) fail_ended();
    return *reader;
  }
  Transaction& writing() const {
    if (writer == nullptr) fail_ended();
    return *writer;
  }
  void end() noexcept;
  [[noreturn]] static void fail_ended();

  Snapshot* reader = nullptr;
  Transaction* writer = nullptr;
  bool in_update = false;
  // At most one of these is set.
  std::optional<Snapshot> snapshot;
  std::optional<Transaction> transaction;
  std::list<CursorObject*> cursors;
};

struct CursorObject {
  enum class Next { start, current, step };  // what iteration does before it yields

  ~CursorObject();
  Cursor& open() {
    if (!cursor) TransactionObject::fail_ended();
    return *cursor;
  }

  Ref owner;  // so that `for row in db.snapshot().scan(table)` works
  std::list<CursorObject*>::iterator place;
  std::optional<Cursor> cursor;
  Next next = Next::start;
  bool reverse = false;
  bool keys_only = false;
  Ref row;  // the last tuple yielded
};

Ref wrap_snapshot(Snapshot snapshot);
Ref wrap_transaction(Transaction transaction);
// Calls `body` with a Transaction object that ends when the call does.
Ref run_body(PyObject* body, Transaction& transaction);
Ref open_cursor(PyObject& transaction, const Arguments& arguments);

void add_database_type(PyObject* module);
void add_transaction_types(PyObject* module);
void add_cursor_type(PyObject* module);

}  // namespace wharf::python
