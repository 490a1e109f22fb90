// The VFS named "wharf", and the ways to load it.
#pragma once

#include "sqlite/api.h"

namespace wharf::sqlite {

bool serves_another_sqlite(const sqlite3_api_routines* api);

}  // namespace wharf::sqlite

// Registers it. SQLite finds this by the library's file name.
extern "C" [[gnu::visibility("default")]] int sqlite3_wharf_init(sqlite3* connection, char** message,
                                                                 const sqlite3_api_routines* api);
// The same, as the default VFS.
extern "C" [[gnu::visibility("default")]] int sqlite3_wharf_default(sqlite3* connection, char** message,
                                                                    const sqlite3_api_routines* api);
