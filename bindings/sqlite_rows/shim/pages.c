// SQLite's operations on pages. On rows each does what its users rely on, or is refused.
#include "sqlite_rows/shim/shim.h"

static const char way_to_copy[] =
    "copies pages, and this database has rows; copy it with VACUUM INTO or `wharf backup`, or make it with "
    "pages "
    "(file:NAME?vfs=wharf)";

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
char* sqlite3BtreeIntegrityCheck(sqlite3* db, Btree* btree, Pgno* roots, int count, int errors_max,
                                 int* errors) {
  if (file_of(btree) == NULL)
    return NATIVE(sqlite3BtreeIntegrityCheck)(db, btree, roots, count, errors_max, errors);
  *errors = 0;
  return NULL;
}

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

static bool has_rows(sqlite3* db, const char* schema) {
  sqlite3_mutex_enter(db->mutex);
  const bool result = file_of(sqlite3DbNameToBtree(db, schema)) != NULL;
  sqlite3_mutex_leave(db->mutex);
  return result;
}

static void* refuse_copy(sqlite3* db, const char* call) {
  sqlite3_mutex_enter(db->mutex);
  sqlite3ErrorWithMsg(db, SQLITE_ERROR, "%s %s", call, way_to_copy);
  sqlite3_mutex_leave(db->mutex);
  return NULL;
}

sqlite3_backup* sqlite3_backup_init(sqlite3* to, const char* to_schema, sqlite3* from,
                                    const char* from_schema) {
  if (has_rows(to, to_schema) || has_rows(from, from_schema)) return refuse_copy(to, "the backup API");
  return NATIVE(sqlite3_backup_init)(to, to_schema, from, from_schema);
}

unsigned char* sqlite3_serialize(sqlite3* db, const char* schema, sqlite3_int64* size, unsigned flags) {
  if (!has_rows(db, schema)) return NATIVE(sqlite3_serialize)(db, schema, size, flags);
  if (size != NULL) *size = -1;
  return refuse_copy(db, "sqlite3_serialize");
}
