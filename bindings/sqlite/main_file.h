// A database as one connection sees it: SQLite's locks, as Wharf's snapshots and transactions.
//
//   SQLite's lock          here
//   none                   nothing
//   shared                 a snapshot; or a tentative exclusive transaction, if a write is forecast
//   reserved or more       an exclusive transaction
//   shared again           a snapshot of what that transaction left
//
// SQLite ignores errors as it unlocks, which is all that we hear of a rollback, a broken constraint or the commit of a
// transaction that only read. So what a transaction sees is proved durable and fresh as it begins.
#pragma once

#include "sqlite/busy_handler.h"
#include "sqlite/caches.h"
#include "sqlite/cluster_wait.h"
#include "sqlite/forecast.h"
#include "sqlite/handles.h"
#include "sqlite/pager_modes.h"
#include "sqlite/pragmas.h"
#include "sqlite/rollback_locks.h"
#include "sqlite/stored_file.h"
#include "sqlite/super_journal.h"

namespace wharf::sqlite {

// Its methods are those of sqlite3_io_methods, and return SQLite's codes or throw.
class MainFile {
 public:
  MainFile(const char* path, int flags);
  MainFile(const MainFile&) = delete;
  MainFile& operator=(const MainFile&) = delete;
  ~MainFile();

  int read(std::span<char> out, uint64_t offset);
  int write(Bytes bytes, uint64_t offset);
  int truncate(uint64_t size);
  uint64_t size();
  int lock(int level);
  int unlock(int level);
  int control(int operation, void* argument);
  void note_call();
  void end_transaction();

 private:
  bool is_empty() const;
  int begin();
  Snapshot take_snapshot();
  void begin_reading();
  bool begin_reading_if_standby();
  const char* attached_name() const;
  bool is_query_only() const;
  JournalMode journal_mode() const;
  bool try_lock_as_reader(ClusterWait& wait);
  bool try_take_turn(ClusterWait& wait);
  bool try_begin_writing(const std::function<std::chrono::nanoseconds()>& more_time);
  void seal_if_checked();
  int reserve();
  int become_writer(const std::function<std::chrono::nanoseconds()>& more_time);
  int commit();
  int commit_beside_other_files(const char* super_journal);
  void remove_super_journal();
  void become_reader();
  std::optional<Transaction> take_writer();
  Transaction& writer();
  void with_view(const auto& use);

  std::string path_;
  bool read_only_;
  Handle handle_;
  StoredFile file_;
  sqlite3** connection_ = nullptr;  // the one that is calling, of those that share a cache
  BusyHandler busy_handler_;
  Forecast forecast_;
  Caches caches_;
  Pragmas pragmas_;
  PagerModes modes_;
  RollbackLocks locks_;
  SuperJournal super_journal_;
  // At most one of these is set.
  std::optional<Snapshot> snapshot_;
  std::optional<Transaction> writer_;
  bool was_empty_ = false;  // as it was locked
  bool has_explained_busy_ = false;
  int level_ = SQLITE_LOCK_NONE;
  std::optional<std::chrono::steady_clock::time_point> guessed_at_;  // that this transaction will write
};

}  // namespace wharf::sqlite
