// SQLite's operations on pages. On rows each does what its users rely on, or is refused.
#include "sqlite_rows/shim/shim.h"

// After one that succeeds, programs copy the main file alone. SQLite reports SQLITE_BUSY in the pragma's first column.
int sqlite3BtreeCheckpoint(Btree* btree, int mode, int* logged, int* copied) {
  if (file_of(btree) == NULL) return NATIVE(sqlite3BtreeCheckpoint)(btree, mode, logged, copied);
  if (btree->inTrans != TRANS_NONE) return SQLITE_LOCKED;
  return sqlite3OsFileControl(sqlite3PagerFile(sqlite3BtreePager(btree)), ROWS_CONTROL_MAKING_WHOLE, NULL);
}

int sqlite3BtreeSetVersion(Btree* btree, int version) {
  return file_of(btree) == NULL ? NATIVE(sqlite3BtreeSetVersion)(btree, version) : SQLITE_OK;
}

// As for a file whose mode is fixed already. The pragma then answers that it is off.
int sqlite3BtreeSetAutoVacuum(Btree* btree, int mode) {
  return file_of(btree) == NULL ? NATIVE(sqlite3BtreeSetAutoVacuum)(btree, mode) : SQLITE_READONLY;
}

// The rest of the pragma reads every row and compares each index with its table, and the engine verifies what it reads.
#if SQLITE_VERSION_NUMBER >= 3046000
int sqlite3BtreeIntegrityCheck(sqlite3* db, Btree* btree, Pgno* roots, Mem* sizes, int count, int errors_max,
                               int* errors, char** message) {
  RowsFile* const file = file_of(btree);
  if (file == NULL)
    return NATIVE(sqlite3BtreeIntegrityCheck)(db, btree, roots, sizes, count, errors_max, errors, message);
  *errors = 0;
  *message = NULL;
  for (int index = 0; index < count; ++index) {
    int64_t size = 0;
    if (roots[index] != 0)
      check_later(file, rows_count_tree(file->store, roots[index], &db->u1.isInterrupted, &size));
    sqlite3MemSetArrayInt64(sizes, index, size);
  }
  return SQLITE_OK;
}
#else
char* sqlite3BtreeIntegrityCheck(sqlite3* db, Btree* btree, Pgno* roots, int count, int errors_max,
                                 int* errors) {
  if (file_of(btree) == NULL)
    return NATIVE(sqlite3BtreeIntegrityCheck)(db, btree, roots, count, errors_max, errors);
  *errors = 0;
  return NULL;
}
#endif

// The engine uses free space again by itself. VACUUM INTO makes a file of SQLite's own, unless its URI names a VFS.
int sqlite3RunVacuum(char** message, sqlite3* db, int schema, sqlite3_value* target) {
  if (file_of(db->aDb[schema].pBt) != NULL && target == NULL && db->autoCommit && db->nVdbeActive == 1) {
    if ((db->flags & SQLITE_ResetDatabase) == 0) return SQLITE_OK;
    sqlite3SetString(message, db,
                     "a database with rows cannot be reset; drop its tables, or delete its files");
    return SQLITE_ERROR;
  }
  sqlite3_vfs* const vfs = db->pVfs;
  if (strcmp(vfs->zName, "wharf-rows") == 0) db->pVfs = sqlite3_vfs_find("unix");
  const int code = NATIVE(sqlite3RunVacuum)(message, db, schema, target);
  db->pVfs = vfs;
  return code;
}
