// dbstat would find no pages, and say that every table takes no room.
#include "sqlite_rows/shim/shim.h"

// In dbstat's own file, this takes the place of sqlite3BtreePager.
Pager* pager_for_dbstat(Btree* btree) {
  if (file_of(btree) != NULL)
    refuse(file_of(btree), "dbstat describes pages, and this database has rows; see `wharf tables`");
  return sqlite3BtreePager(btree);
}
