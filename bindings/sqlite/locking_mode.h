// Keeps attached files out of SQLite's exclusive locking mode.
#pragma once

#include <cstdint>
#include <mutex>
#include <optional>
#include <string>

#include "sqlite/api.h"

namespace wharf::sqlite {

// With locking_mode=EXCLUSIVE, SQLite never unlocks, and so would keep one snapshot for ever. An attached file does not
// hear of that pragma if the main database is not on Wharf.
//
// The mode is set back through this file control, whose argument is the file's name in the connection. Only our files answer it, with
// `LockingMode::set_normal`. SQLite also keeps the count of its busy handler's calls across it, which a pragma resets.
inline constexpr int set_locking_normal_control = 0x57687266;

// One file's.
class LockingMode {
 public:
  // A second one means a shared cache. A call into SQLite may then let go of this file's mutex to take another's, and so let
  // a thread into the middle of a lock or commit. So from then on this file makes none.
  void note_connection();
  void keep_normal(sqlite3* connection);  // for all such files of the connection, or it throws
  int set_normal(sqlite3* connection, const char* name);
  bool is_watched() const { return !pragma_start_.empty(); }
  // The mode may also be set while the file is locked. The next transaction then takes no lock, and shows itself only by
  // asking for a mapped page. This throws at that request, and sets the mode back.
  void note_fetch(sqlite3* connection);
  // SQLite never asks to map the first page. So it is given no cache, and reads that page as each transaction starts.
  void note_lock(sqlite3* connection);
  void note_read_of_first_page(sqlite3* connection);

 private:
  [[noreturn]] void refuse(sqlite3* connection);

  std::recursive_mutex calling_sqlite_;
  uint64_t connections_ = 0;  // ever
  bool has_read_first_page_ = false;
  std::string
      pragma_start_;  // which names the file. Empty unless it is attached to a database that is not on Wharf
  std::optional<uint32_t> expected_lookups_;
};

}  // namespace wharf::sqlite
