#include "sqlite/locking_mode.h"

#include <iomanip>
#include <sstream>
#include <utility>

#include "sqlite/files.h"
#include "sqlite/pragmas.h"
#include "wharf/error.h"

namespace wharf::sqlite {
namespace {

[[noreturn]] void fail_exclusive() {
  throw Error(
      Errc::invalid_argument,
      "an attached database on Wharf cannot have locking_mode=EXCLUSIVE; set main.locking_mode instead");
}

bool answers_exclusive(sqlite3* connection, const std::string& pragma) {
  bool is_exclusive = false;
  const auto note = [](void* answer, int, char** row, char**) {
    *static_cast<bool*>(answer) = sqlite3_stricmp(row[0], "exclusive") == 0;
    return SQLITE_OK;
  };
  sqlite3_exec(connection, pragma.c_str(), note, &is_exclusive, nullptr);
  return is_exclusive;
}

uint32_t page_lookups(sqlite3* connection) {
  int hits = 0, misses = 0, unused = 0;
  sqlite3_db_status(connection, SQLITE_DBSTATUS_CACHE_HIT, &hits, &unused, 0);
  sqlite3_db_status(connection, SQLITE_DBSTATUS_CACHE_MISS, &misses, &unused, 0);
  return static_cast<uint32_t>(hits) + misses;
}

}  // namespace

void LockingMode::note_connection() {
  const std::lock_guard lock(calling_sqlite_);
  ++connections_;
}

void LockingMode::keep_normal(sqlite3* connection) {
  constexpr int first_attached = 2;
  if (sqlite3_db_name(connection, first_attached) == nullptr) return;
  if (main_file_of(connection) != nullptr) return;
  const std::lock_guard lock(calling_sqlite_);
  if (connections_ > 1) return;
  for (int index = first_attached; const char* const name = sqlite3_db_name(connection, index); ++index) {
    if (sqlite3_file_control(connection, name, set_locking_normal_control, const_cast<char*>(name)) ==
        SQLITE_MISUSE)
      fail_exclusive();
  }
}

// SQLite takes no pragma that names a file while it is reading a schema, as in ATTACH.
int LockingMode::set_normal(sqlite3* connection, const char* name) {
  std::ostringstream start;
  start << "pragma " << std::quoted(name, '"', '"') << '.';
  pragma_start_ = start.str();
  int code = apply_pragma(connection, (pragma_start_ + "locking_mode = normal").c_str());
  if (code == SQLITE_OK) code = apply_pragma(connection, (pragma_start_ + "mmap_size = 1").c_str());
  return code != SQLITE_OK && answers_exclusive(connection, "pragma locking_mode") ? SQLITE_MISUSE
                                                                                   : SQLITE_OK;
}

// Each request leads to one look-up in SQLite's cache. A transaction starts with one more, of the first page.
void LockingMode::note_fetch(sqlite3* connection) {
  if (!is_watched()) return;
  const uint32_t lookups = page_lookups(connection);
  if (std::exchange(expected_lookups_, lookups + 1) == lookups) return;
  const std::lock_guard lock(calling_sqlite_);
  if (connections_ <= 1 && answers_exclusive(connection, pragma_start_ + "locking_mode")) refuse(connection);
}

// This pragma may read the schemas, and those queries could end a transaction that is under way.
void LockingMode::note_lock(sqlite3* connection) {
  has_read_first_page_ = false;
  keep_normal(connection);
  if (!is_watched()) return;
  const std::lock_guard lock(calling_sqlite_);
  if (connections_ <= 1 && sqlite3_txn_state(connection, nullptr) == SQLITE_TXN_NONE)
    apply_pragma(connection, (pragma_start_ + "cache_size = 0").c_str());
}

// SQLite holds that page for the whole of a transaction.
void LockingMode::note_read_of_first_page(sqlite3* connection) {
  if (std::exchange(has_read_first_page_, true) && is_watched()) refuse(connection);
}

void LockingMode::refuse(sqlite3* connection) {
  expected_lookups_.reset();
  keep_normal(connection);
  fail_exclusive();
}

}  // namespace wharf::sqlite
