// The pragmas that mean something else on Wharf.
#pragma once

#include <atomic>

#include "sqlite/api.h"
#include "sqlite/rollback_locks.h"

namespace wharf::sqlite {

// One file's. SQLite offers it those that name it, and those that name no file if it is the main database.
class Pragmas {
 public:
  // For SQLITE_FCNTL_PRAGMA. `schema` is its name in the connection, or null if it is the main one. It may call
  // the program's busy handler, and throws nothing.
  int answer(sqlite3* connection, char** words, const char* schema);
  void note_end_of_wal();
  void note_prepared_checkpoint() { may_have_waiting_checkpoint_ = true; }
  // Call it as a transaction ends, but not between two tries of a statement, which it would abort.
  void expire_waiting_checkpoint(sqlite3* connection);
  bool is_query_only() const { return query_only_; }
  JournalMode journal_mode() const { return journal_mode_; }

 private:
  int set_journal_mode(sqlite3* connection, const char* schema, char** words);

  bool may_have_waiting_checkpoint_ = false;
  const char* pretended_journal_mode_ = "wal";
  // Attached files read these without this one's mutex.
  std::atomic<JournalMode> journal_mode_ = JournalMode::unset;
  std::atomic<bool> query_only_ = false;
};

int read_once(sqlite3* connection, const char* schema);
size_t automatic_checkpoint_frames(sqlite3* connection);  // zero if it makes none

// For those that take effect as they are prepared. They are never run, so the program's traces do not show them.
int apply_pragma(sqlite3* connection, const char* pragma);

}  // namespace wharf::sqlite
