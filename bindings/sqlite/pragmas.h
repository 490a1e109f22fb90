// The pragmas that mean something else on Wharf.
#pragma once

#include "sqlite/api.h"

namespace wharf::sqlite {

// One file's. SQLite offers it those that name it, and those that name no file if it is the main database.
class Pragmas {
 public:
  // For SQLITE_FCNTL_PRAGMA.
  int answer(sqlite3* connection, char** words);
  bool is_query_only() const { return query_only_; }

 private:
  const char* pretended_journal_mode_ = "wal";
  bool query_only_ = false;
};

// With locking_mode=EXCLUSIVE, SQLite never unlocks, and so would keep one snapshot for ever. An attached file does not
// hear of that pragma if the main database is not on Wharf. This sets the mode of all such files back, or throws.
void keep_locking_normal(sqlite3* connection);

// It does so through this file control, whose argument is the file's name in the connection. Only our files answer it, with
// `set_locking_normal`. SQLite also keeps the count of its busy handler's calls across it, which a pragma resets.
inline constexpr int set_locking_normal_control = 0x57687266;
int set_locking_normal(sqlite3* connection, const char* name);

}  // namespace wharf::sqlite
