// Gives SQLite's rollback modes their exclusion: a reader and a commit, or BEGIN EXCLUSIVE, keep each other out. Snapshots
// need none of it, but programs use these locks to guard other things.
//
//                         a reader that set    no mode    a rollback mode
//   a writer that set
//     no mode                                  beside     excluded
//     a rollback mode                          excluded   excluded
//
// As on SQLite, nobody enters WAL mode while such a lock is held, and nobody sets a rollback mode while another connection is in
// WAL mode. So a connection in that mode need take no other part.
//
// Each of the four roles has a byte of the main file. A connection takes a shared lock on its own, and then looks for its
// rivals', so of two who come together at least one sees the other. A user who may not write the file only looks, since no commit
// may wait for one.
//
// The kernel takes one file's locks one at a time, which would slow a crowd of readers fifty-fold. So a reader that has set no mode
// only flags its snapshot, unless it then finds that a connection with a rollback mode has announced itself. It trusts each look
// for a millisecond. Such a connection waits that long after its announcement, and so sees the flag of each reader that missed it.
#pragma once

#include <chrono>
#include <functional>
#include <string>

namespace wharf::sqlite {

enum class JournalMode { unset, rollback, wal };

// One connection's.
class RollbackLocks {
 public:
  RollbackLocks(std::string path, bool read_only);
  RollbackLocks(const RollbackLocks&) = delete;
  RollbackLocks& operator=(const RollbackLocks&) = delete;
  ~RollbackLocks();

  void open();  // early, since the file may be renamed
  // Comes before a transaction's locks. False if it may not enter WAL mode yet.
  bool try_announce(JournalMode mode);
  void leave_wal();
  bool is_another_in_wal();

  bool may_have_rollback_writer();
  bool try_read(JournalMode mode);
  void replace_flag();  // with a lock, for a reader that was admitted by its flag
  // Even if it fails, it keeps new readers out, as SQLite's pending lock does.
  bool try_write(JournalMode mode, const std::function<bool()>& has_flagged_reader);
  void end_writing();
  void end();

 private:
  bool is_held_by_another(int first, int last);
  bool try_hold(int byte);
  bool try_take(int own, int first_rival, int last_rival);
  void announce_rollback_mode();
  void release(int first, int last) const;

  std::string path_;
  int descriptor_ = -1;
  bool read_only_;
  // These go with that descriptor.
  bool only_looks_ = false;
  bool is_in_wal_ = false;
  bool has_announced_ = false;
  bool has_outlasted_flags_ = false;
  std::chrono::steady_clock::time_point trusts_look_until_;
  bool saw_announcement_ = false;
  bool is_reading_ = false;
  bool is_writing_ = false;
};

}  // namespace wharf::sqlite
