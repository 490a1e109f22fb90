// Sets the modes of a file's pager. It keeps the file out of two of them, when the pragmas that set them go to another file.
//
// With locking_mode=EXCLUSIVE, SQLite never unlocks, and so would keep one snapshot for ever. With journal_mode=OFF it
// cannot undo a statement. Both reach every file of a connection, but only its main database hears of them.
//
// SQLite has no call that sets them back, and a pragma is not safe inside a VFS: it may read the schemas, end the
// transaction or let go of a shared cache's mutex. So this writes to the flags of SQLite's pager, once a trial has shown
// where they are. It need not for a file that has one connection, whose main database is on Wharf, unless SQLite was built to
// start in the exclusive mode.
//
// The same flags let a file hear of checkpoints. SQLite does nothing at one outside WAL mode. But if a pager has that mode and
// no WAL, it first runs a statement that locks the file. So the pager is given that mode between transactions.
#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>
#include <optional>
#include <string>

#include "sqlite/api.h"

namespace wharf::sqlite {

struct PagerFlags;

enum class Checkpoint { none, call, pragma };
Checkpoint checkpoint_that_locks(sqlite3* connection);

class PagerModes {
 public:
  explicit PagerModes(const char* path);  // as xOpen got it

  void note_connection();  // a second means a shared cache
  void note_lock(sqlite3* connection);
  void find_pager(sqlite3* connection);
  void listen_for_checkpoints();  // for a file that is not locked, and has no WAL
  void stop_listening();
  bool is_listening() const { return mode_before_listening_.has_value(); }
  // These are for a file that is locked.
  void set_back();
  void note_write_lock();
  void check_journal();
  // A reader whose pages are cached may never call the file again. So until the lock changes, SQLite is told that the file
  // is temporary, since such a file's mode cannot be set. It would neither check such a file's cache nor store its commits.
  void set_sealed(bool is_sealed);

 private:
  void find_pagers_name(sqlite3* connection);
  PagerFlags* trusted_flags() const;
  bool try_watch();
  void apply();

  const char* path_;  // only to compare
  std::string text_;
  std::atomic<const char*> pagers_name_ =
      nullptr;  // the same pointer, unless a wrapping VFS has passed on a copy
  bool starts_exclusive_;
  std::mutex mutex_;             // SQLite names a new connection without the shared cache's mutex
  PagerFlags* flags_ = nullptr;  // once it is watched
  PagerFlags* pager_ = nullptr;  // once it is found
  std::optional<uint8_t> mode_before_listening_;
  std::atomic<bool> has_connection_ = false;
  std::atomic<bool> is_shared_ = false;
  bool is_sealed_ = false;
};

}  // namespace wharf::sqlite
