#include "sqlite/pager_modes.h"

#include <cstdint>
#include <cstring>
#include <string>
#include <utility>

#include "sqlite/files.h"
#include "sqlite/pragmas.h"
#include "sqlite/trial.h"
#include "wharf/error.h"

namespace wharf::sqlite {

// The start of `struct Handle` in SQLite's pager.c, which is the same in 3.40 and 3.53.
struct PagerFlags {
  const sqlite3_vfs* vfs;
  uint8_t is_exclusive, journal_mode, uses_journal, syncs[5];
  uint8_t is_temporary, never_locks, is_read_only, is_in_memory, has_memory_vfs;
  uint8_t state, lock, has_counted_change;
};

namespace {

constexpr uint8_t journal_delete = 0, journal_off = 2, journal_memory = 4, journal_wal = 5;
constexpr uintptr_t pager_bytes_max = 4096;

bool was_built_with(const char* option) {
  return sqlite3_compileoption_used != nullptr && sqlite3_compileoption_used(option) != 0;
}

// Where sqlite3_database_file_object finds it: before the four zeros that precede the name.
PagerFlags* pager_of(const char* path) {
  void* pager = nullptr;
  std::memcpy(static_cast<void*>(&pager), path - 4 - sizeof pager, sizeof pager);
  return static_cast<PagerFlags*>(pager);
}

// Tries each flag on a database in memory. Every pager lies at the same distance before its file.
bool flags_work(uintptr_t distance) {
  // The assertions of a debugging build know that a sealed file is not temporary.
  if (distance > pager_bytes_max || was_built_with("DEBUG")) return false;
  const Trial trial;
  sqlite3* const opened = trial.get();
  char* file = nullptr;
  if (opened == nullptr ||
      sqlite3_file_control(opened, "main", SQLITE_FCNTL_FILE_POINTER, static_cast<void*>(&file)) != SQLITE_OK)
    return false;
  // The program's automatic extensions have set it up, and may have attached files.
  sqlite3_set_authorizer(opened, nullptr, nullptr);
  sqlite3_db_config(opened, SQLITE_DBCONFIG_DEFENSIVE, 0, nullptr);
  const auto run = [&](const char* sql) { sqlite3_exec(opened, sql, nullptr, nullptr, nullptr); };
  if (sqlite3_get_autocommit(opened) == 0) run("rollback");
  run("pragma main.journal_mode = memory");
  PagerFlags& flags = *reinterpret_cast<PagerFlags*>(file - distance);
  if (flags.vfs != &Trial::vfs() || flags.journal_mode != journal_memory || flags.is_temporary != 1 ||
      flags.is_in_memory != 1 || flags.lock != SQLITE_LOCK_EXCLUSIVE || flags.has_counted_change != 1)
    return false;
  run("pragma main.journal_mode = off; pragma main.locking_mode = normal");
  if (flags.journal_mode != journal_off || flags.is_exclusive != 1) return false;
  flags.is_temporary = 0;
  apply_pragma(opened, "pragma main.locking_mode = normal");
  flags.is_temporary = 1;
  return std::exchange(flags.is_exclusive, 1) == 0;
}

}  // namespace

// SQLite lists the newest statement first. A query of pragma_table_list runs the same one.
Checkpoint checkpoint_that_locks(sqlite3* connection) {
  sqlite3_stmt* each = sqlite3_next_stmt(connection, nullptr);
  const auto running_text = [&] {
    const char* const sql = sqlite3_stmt_busy(each) != 0 ? sqlite3_sql(each) : nullptr;
    return sql != nullptr ? sql : "";
  };
  if (std::strcmp(running_text(), "PRAGMA table_list") != 0) return Checkpoint::none;
  Checkpoint found = Checkpoint::call;
  while ((each = sqlite3_next_stmt(connection, each)) != nullptr) {
    if (sqlite3_strlike("%pragma_table_list%", running_text(), 0) == 0) return Checkpoint::none;
    if (sqlite3_strlike("%pragma%wal_checkpoint%", running_text(), 0) == 0) found = Checkpoint::pragma;
  }
  return found;
}

PagerModes::PagerModes(const char* path)
    : path_(path), text_(path), starts_exclusive_(was_built_with("DEFAULT_LOCKING_MODE=1")) {}

void PagerModes::find_pagers_name(sqlite3* connection) {
  const char* copied = nullptr;
  int matches = 0;
  for (int index = 0; const char* const schema = sqlite3_db_name(connection, index); ++index) {
    const char* const name = sqlite3_db_filename(connection, schema);
    if (name == path_) {
      pagers_name_ = name;
      return;
    }
    if (name == nullptr || name != text_) continue;
    copied = name;
    ++matches;
  }
  if (matches == 1) pagers_name_ = copied;
}

PagerFlags* PagerModes::trusted_flags() const {
  static std::atomic<bool> have_worked = false;
  if (is_in_trial() || pagers_name_ == nullptr) return nullptr;
  PagerFlags* const flags = pager_of(pagers_name_);
  if (!have_worked) {
    const bool work = flags_work(reinterpret_cast<uintptr_t>(sqlite3_database_file_object(pagers_name_)) -
                                 reinterpret_cast<uintptr_t>(flags));
    if (!work) return nullptr;
    have_worked = true;
  }
  return flags;
}

bool PagerModes::try_watch() {
  if (is_in_trial()) return true;  // the program's automatic extensions may attach a file to the trial
  PagerFlags* const flags = trusted_flags();
  if (flags == nullptr) return false;
  const std::lock_guard lock(mutex_);
  flags_ = flags;
  if (is_sealed_) apply();
  return true;
}

void PagerModes::note_connection() {
  if (!has_connection_.exchange(true)) return;
  is_shared_ = true;
  try_watch();
}

void PagerModes::find_pager(sqlite3* connection) {
  if (pagers_name_ != nullptr) return;
  find_pagers_name(connection);
  pager_ = trusted_flags();
  if (is_shared_) try_watch();
}

void PagerModes::listen_for_checkpoints() {
  if (pager_ != nullptr && pager_->journal_mode != journal_wal)
    mode_before_listening_ = std::exchange(pager_->journal_mode, journal_wal);
}

void PagerModes::stop_listening() {
  const std::optional<uint8_t> before = std::exchange(mode_before_listening_, {});
  if (before && pager_->journal_mode == journal_wal) pager_->journal_mode = *before;
}

void PagerModes::note_lock(sqlite3* connection) {
  find_pager(connection);
  constexpr int first_attached = 2;
  if (!starts_exclusive_ &&
      (sqlite3_db_name(connection, first_attached) == nullptr ||
       sqlite3_db_filename(connection, nullptr) == pagers_name_ || main_file_of(connection) != nullptr))
    return;
  if (try_watch()) return;
  throw Error(Errc::invalid_argument,
              text_ + (starts_exclusive_ ? ": build SQLite without SQLITE_DEFAULT_LOCKING_MODE=1"
                                         : ": with this build of SQLite or this VFS, it can be attached only "
                                           "to a main database that is on Wharf"));
}

void PagerModes::apply() {
  if (flags_ == nullptr) return;
  flags_->is_exclusive = 0;
  flags_->is_temporary = is_sealed_ ? 1 : 0;
}

void PagerModes::set_back() {
  const std::lock_guard lock(mutex_);
  apply();
}

void PagerModes::set_sealed(bool is_sealed) {
  const std::lock_guard lock(mutex_);
  is_sealed_ = is_sealed;
  apply();
}

// SQLite counts no changes in a file that was sealed as its last write ended.
void PagerModes::note_write_lock() {
  set_sealed(false);
  const std::lock_guard lock(mutex_);
  if (flags_ == nullptr) return;
  flags_->has_counted_change = 0;
  if (flags_->journal_mode == journal_off) flags_->journal_mode = journal_delete;
}

// Between the write lock and the first change, SQLite takes that mode without a call to the file.
void PagerModes::check_journal() {
  const std::lock_guard lock(mutex_);
  if (flags_ == nullptr || flags_->journal_mode != journal_off) return;
  throw Error(
      Errc::invalid_argument,
      text_ + ": journal_mode=OFF was set inside this transaction, so nothing was stored; run it again");
}

}  // namespace wharf::sqlite
