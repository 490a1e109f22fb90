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
//
// The kernel takes one file's locks one at a time, which would slow a crowd of readers fifty-fold. So a query that stands alone and
// has set no mode takes none unless a connection with a rollback mode has announced itself. It trusts each look for a
// millisecond, and such a connection waits that long before it goes on.
#pragma once

#include <chrono>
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

  void open();                      // early, since the file may be renamed
  void announce(JournalMode mode);  // try_write does it too, but would then sleep with the turn
  bool try_read(JournalMode mode, bool stands_alone);
  // Even if it fails, it keeps new readers out, as SQLite's pending lock does.
  bool try_write(JournalMode mode);
  void end_writing();
  void end();

 private:
  bool is_held_by_another(int first, int last);
  bool try_hold(int byte);
  bool try_take(int own, int first_rival, int last_rival);
  bool may_have_rollback_writer();
  void release(int first, int last) const;

  std::string path_;
  int descriptor_ = -1;
  bool has_announced_ = false;  // through that descriptor
  std::chrono::steady_clock::time_point trusts_look_until_;
  bool saw_announcement_ = false;
  bool is_reading_ = false;
  bool is_writing_ = false;
};

}  // namespace wharf::sqlite
