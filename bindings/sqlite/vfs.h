// The VFS named "wharf", and the ways to load it.
#pragma once

#include <string>

#include "sqlite/api.h"

namespace wharf::sqlite {

bool serves_another_sqlite(const sqlite3_api_routines* api);
// An encrypted SQLite file has no mark to go by, so this is true of any file that is not Wharf's, unless it is empty.
// Errc::corrupt if it may be Wharf's with a lost header, which SQLite would call "not a database".
bool may_be_sqlite_file(const std::string& path);
// What comes before a Handle: makes the empty file if there is none, and fits `flags` to its rights. `file` is only scratch.
int prepare_to_open(const char* path, sqlite3_file* file, int& flags);

bool is_wharf_vfs(const sqlite3_vfs* vfs);  // and not one that wraps it

}  // namespace wharf::sqlite

// Registers it. SQLite finds this by the library's file name.
extern "C" [[gnu::visibility("default")]] int sqlite3_wharf_init(sqlite3* connection, char** message,
                                                                 const sqlite3_api_routines* api);
// The same, as the default VFS.
extern "C" [[gnu::visibility("default")]] int sqlite3_wharf_default(sqlite3* connection, char** message,
                                                                    const sqlite3_api_routines* api);
