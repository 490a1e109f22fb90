// Gives SQLite's rollback modes their exclusion: a reader and a commit, or BEGIN EXCLUSIVE, keep each other out. Snapshots
// need none of it, but programs use these locks to guard other things.
//
//                         a reader that set    no mode    a rollback mode
//   a writer that set
//     no mode                                  beside     excluded
//     a rollback mode                          excluded   excluded
//
// A connection that asked for WAL takes no part, since on SQLite it would have switched the whole file to that mode.
//
// Each of the four roles has a byte of the main file. A connection takes a shared lock on its own, and then looks for its
// rivals', so of two who come together at least one sees the other. That needs no write access.
#pragma once

#include <string>

namespace wharf::sqlite {

enum class JournalMode { unset, rollback, wal };

// One connection's.
class RollbackLocks {
 public:
  explicit RollbackLocks(std::string path);
  RollbackLocks(const RollbackLocks&) = delete;
  RollbackLocks& operator=(const RollbackLocks&) = delete;
  ~RollbackLocks();

  void open();  // early, since the file may be renamed
  bool try_read(JournalMode mode);
  // Even if it fails, it keeps new readers out, as SQLite's pending lock does.
  bool try_write(JournalMode mode);
  void end_writing();
  void end();

 private:
  bool try_take(int own, int first_rival, int last_rival);
  void release(int first, int last) const;

  std::string path_;
  int descriptor_ = -1;
  bool is_reading_ = false;
  bool is_writing_ = false;
};

}  // namespace wharf::sqlite
