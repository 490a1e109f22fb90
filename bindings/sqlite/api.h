// SQLite's functions. They are called through the table that SQLite gives an extension, so this library links with no
// SQLite and serves whichever one the program has.
#pragma once

#include <sqlite3ext.h>

SQLITE_EXTENSION_INIT3
