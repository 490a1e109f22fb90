// After a checkpoint that succeeds, programs copy the main file alone.
#pragma once

#include <sqlite3.h>

namespace wharf::sqlite {

inline constexpr int control_making_whole = 0x77686173;  // far above SQLite's own

// For the file of that name in the connection, or for all. SQLITE_BUSY if one of them still needs its log. The functions
// are those of the connection's SQLite, which may not be the one that we serve.
inline int make_files_whole(sqlite3* connection, const char* only, const char* (*name_at)(sqlite3*, int),
                            int (*control)(sqlite3*, const char*, int, void*)) {
  const auto make_whole = [&](const char* name) {
    const int code = control(connection, name, control_making_whole, nullptr);
    return code == SQLITE_NOTFOUND || code == SQLITE_ERROR ? SQLITE_OK : code;  // it is not ours, or not open
  };
  if (only != nullptr && *only != '\0') return make_whole(only);
  int result = SQLITE_OK;
  for (int index = 0; const char* const name = name_at(connection, index); ++index) {
    if (const int code = make_whole(name); code != SQLITE_OK) result = code;
  }
  return result;
}

}  // namespace wharf::sqlite
