// Keeps attached files out of SQLite's exclusive locking mode.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "sqlite/api.h"

namespace wharf::sqlite {

// With locking_mode=EXCLUSIVE, SQLite never unlocks, and so would keep one snapshot for ever. An attached file does not
// hear of that pragma if the main database is not on Wharf. This sets the mode of all such files back, or throws.
void keep_locking_normal(sqlite3* connection);

// It does so through this file control, whose argument is the file's name in the connection. Only our files answer it, with
// `LockingMode::set_normal`. SQLite also keeps the count of its busy handler's calls across it, which a pragma resets.
inline constexpr int set_locking_normal_control = 0x57687266;

// One file's.
class LockingMode {
 public:
  int set_normal(sqlite3* connection, const char* name);
  // The mode may also be set while the file is locked. The next transaction then takes no lock, and shows itself only by
  // asking for a mapped page. This throws at that request, and sets the mode back.
  void note_fetch(sqlite3* connection);

 private:
  std::string
      pragma_start_;  // which names the file. Empty unless it is attached to a database that is not on Wharf
  std::optional<uint32_t> expected_lookups_;
};

}  // namespace wharf::sqlite
