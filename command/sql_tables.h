// Shows a snapshot to SQLite as read-only virtual tables.
#pragma once

#include <sqlite3.h>

#include <exception>

#include "wharf/wharf.h"

namespace wharf::cli {

// It must outlive the connection.
struct SqlSource {
  Snapshot snapshot;
  std::exception_ptr failure;  // why a statement was stopped, since no exception may pass through SQLite
  // SQLite passes the values of "(a, b) in (...)" as it does a join's, but then compares text with a number as text.
  // It also loses the unmatched rows of a RIGHT or FULL JOIN.
  bool may_have_row_in = false;
  // SQLite offers "s = 'a' or s = 'b' collate nocase" as an IN with no collation.
  bool may_have_collation = false;
};

// Gives each table of records its columns, and each plain table the columns `key` and `value`.
void add_sql_tables(sqlite3* connection, SqlSource& source);

using Statement = std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)>;

// Prepares the first statement of `sql` on those tables, and moves `sql` past it. Returns SQLite's status.
int prepare_statement(sqlite3* connection, SqlSource& source, const char*& sql, Statement& statement);

}  // namespace wharf::cli
