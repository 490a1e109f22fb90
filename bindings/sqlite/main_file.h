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
#include "sqlite/checkpoint.h"
#include "sqlite/cluster_wait.h"
#include "sqlite/forecast.h"
#include "sqlite/handles.h"
#include "sqlite/pager_modes.h"
#include "sqlite/pragmas.h"
#include "sqlite/programs_handler.h"
#include "sqlite/rollback_locks.h"
#include "sqlite/stored_file.h"
#include "sqlite/super_journal.h"
#include "sqlite/wal_mode.h"

namespace wharf::sqlite {

// Its methods are those of sqlite3_io_methods, and return SQLite's codes or throw.
class MainFile final : public WalFrames::Pages {
 public:
  MainFile(const char* path, int flags);
  MainFile(const MainFile&) = delete;
  MainFile& operator=(const MainFile&) = delete;
  ~MainFile();

  int read(std::span<char> out, uint64_t offset) override;
  int write(Bytes bytes, uint64_t offset) override;
  int truncate(uint64_t size) override;
  int commit() override;
  void abandon_transaction() override;
  uint64_t size();
  int lock(int level, Tries& tries);  // it may give wants_busy_handler
  int unlock(int level);
  int control(int operation, void* argument);
  // These may call the program's busy handler, so they own nothing meanwhile, and throw nothing.
  int answer_pragma(char** words);
  int prepare_checkpoint(PreparedCheckpoint checkpoint);
  bool call_busy_handler() const { return busy_handler_.function(busy_handler_.argument) != 0; }
  void note_call();
  void end_transaction();
  bool was_replaced() const { return handle_.was_replaced(); }
  size_t automatic_checkpoint_frames() const { return sqlite::automatic_checkpoint_frames(*connection_); }
  int make_whole() const { return handle_.try_make_whole() ? SQLITE_OK : SQLITE_BUSY; }

  // SQLite enters WAL mode if it finds a WAL as a transaction begins.
  bool may_need_wal() const;
  bool offer_wal();
  void open_wal();
  void close_wal();
  std::optional<WalMode>& wal() { return wal_; }
  bool may_keep_cached_pages();  // if not, the caller makes SQLite drop them

 private:
  bool is_empty() const;
  bool wants_wal() const;
  void listen_if_idle();
  int begin(Tries& tries);
  int begin_for(Checkpoint checkpoint, Tries& tries);
  Snapshot take_snapshot();
  void begin_reading();
  bool begin_reading_if_standby(Intent intent);
  const char* attached_name() const;
  bool is_query_only() const;
  JournalMode journal_mode() const;
  bool has_programs_handler() const;
  const BusyHandler& busy_timeout() const;
  bool try_read_without_lock();
  void take_flag_off();
  bool try_lock_as_reader(ClusterWait& wait);
  enum class Turn { taken, none, after_handler };
  Turn ask_for_turn(ClusterWait& wait, Tries& tries);
  bool is_turn_free() const;
  void give_up_guesses_if_waiting();
  bool try_begin_writing(const std::function<std::chrono::nanoseconds()>& more_time);
  void seal_if_checked();
  int reserve();
  int become_writer(const std::function<std::chrono::nanoseconds()>& more_time);
  int commit_beside_other_files(const char* super_journal);
  void remove_super_journal();
  void become_reader();
  std::optional<Transaction> take_writer();
  Transaction& writer();
  void take_assumed_lock(int level);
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
  std::optional<WalMode> wal_;
  bool is_entering_wal_ = false;
  bool had_busy_checkpoint_ = false;  // and entered WAL mode unasked, so it keeps the locks that it had
  bool assumes_lock_ =
      false;  // SQLite leaves WAL mode with an exclusive lock, which WalMode only pretended to take
  // At most one of these is set.
  std::optional<Snapshot> snapshot_;
  std::optional<Transaction> writer_;
  bool is_flagged_ = false;  // that snapshot; see RollbackLocks
  bool can_flag_ = true;
  bool was_refused_ = false;  // a write, in this transaction
  bool was_empty_ = false;    // as it was locked
  bool has_explained_busy_ = false;
  int level_ = SQLITE_LOCK_NONE;
  std::optional<std::chrono::steady_clock::time_point> guessed_at_;  // that this transaction will write
};

}  // namespace wharf::sqlite
