// What a pragma or a call asks of each file that it covers. After a checkpoint that succeeds, programs copy the main file alone.
#pragma once

#include <sqlite3.h>

namespace wharf::sqlite {

// These are far above SQLite's own. The first takes null, or a PreparedCheckpoint.
inline constexpr int control_making_whole = 0x77686173;
inline constexpr int control_leaving_wal =
    control_making_whole + 1;  // SQLITE_BUSY while another connection is in that mode

struct PreparedCheckpoint {
  bool is_passive;
};

// Sends one to the file of that name in the connection, or to all, and returns a failure if there is any. The functions are
// those of the connection's SQLite, which may not be the one that we serve.
inline int control_files(sqlite3* connection, const char* only, int operation, void* argument,
                         const char* (*name_at)(sqlite3*, int),
                         int (*control)(sqlite3*, const char*, int, void*)) {
  const auto send = [&](const char* name) {
    const int code = control(connection, name, operation, argument);
    return code == SQLITE_NOTFOUND || code == SQLITE_ERROR ? SQLITE_OK : code;  // it is not ours, or not open
  };
  if (only != nullptr && *only != '\0') return send(only);
  int result = SQLITE_OK;
  for (int index = 0; const char* const name = name_at(connection, index); ++index) {
    if (const int code = send(name); code != SQLITE_OK) result = code;
  }
  return result;
}

// SQLITE_BUSY if one of them still needs its log.
inline int make_files_whole(sqlite3* connection, const char* only, const char* (*name_at)(sqlite3*, int),
                            int (*control)(sqlite3*, const char*, int, void*)) {
  return control_files(connection, only, control_making_whole, nullptr, name_at, control);
}

}  // namespace wharf::sqlite
