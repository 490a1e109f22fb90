// The backup API and sqlite3_serialize, where either side has rows.
//
// There are no pages to hand over a few at a time. So the first step that asks for any copies everything, from one snapshot
// and in one transaction.
#include "sqlite_rows/shim/shim.h"

// It wraps every backup of the program's. SQLite's own makes the checks, and keeps both connections from closing.
typedef struct Backup {
  sqlite3_backup* own;
  Btree* to;  // null unless one of the two has rows
  Btree* from;
  int code;
  char* cause;
} Backup;

static Btree* btree_named(sqlite3* db, const char* schema) {
  sqlite3_mutex_enter(db->mutex);
  Btree* const btree = sqlite3DbNameToBtree(db, schema);
  sqlite3_mutex_leave(db->mutex);
  return btree;
}

// No statement is running to take it, and it must not fail the next one.
static void take_cause(sqlite3* db, char** cause) {
  RowsSession* const session = db->pRows;
  if (session == NULL) return;
  if (*cause == NULL) {
    *cause = session->cause;
  } else {
    sqlite3_free(session->cause);
  }
  session->cause = NULL;
  session->cause_code = session->failure = SQLITE_OK;
}

// A query that has given its row has loaded the schema, and holds the snapshot until it ends.
static int begin_reading(Btree* from, sqlite3_stmt** query) {
  sqlite3* const db = from->db;
  char* const sql = sqlite3_mprintf("SELECT count(*) FROM \"%w\".sqlite_schema", database_of(from)->zDbSName);
  if (sql == NULL) return SQLITE_NOMEM_BKPT;
  const sqlite3_xauth authorizer = db->xAuth;
  db->xAuth = NULL;
  int code = sqlite3_prepare_v2(db, sql, -1, query, NULL);
  if (code == SQLITE_OK) code = sqlite3_step(*query);
  db->xAuth = authorizer;
  sqlite3_free(sql);
  if (db->pRows != NULL) log_stop(db->pRows->log);  // a replay could not make the copy again
  return code == SQLITE_ROW ? SQLITE_OK : code;
}

// The command `wharf import` asks for this, and only here can nobody get in between.
static int check_may_replace(Btree* to) {
  u32 schema_version = 0;
  sqlite3BtreeGetMeta(to, BTREE_SCHEMA_VERSION, &schema_version);
  if (file_of(to) == NULL || schema_version == 0 ||
      !sqlite3_uri_boolean(sqlite3BtreeGetFilename(to), "wharf_only_new", 0))
    return SQLITE_OK;
  return refuse(file_of(to), "holds a SQL database already; import to a new name");
}

// It holds both connections' mutexes.
static int copy_database(Btree* to, Btree* from, char** cause) {
  sqlite3_stmt* query = NULL;
  int code = sqlite3BtreeTxnState(to) == SQLITE_TXN_NONE ? begin_reading(from, &query) : SQLITE_LOCKED;
  if (code != SQLITE_OK && code != SQLITE_LOCKED) *cause = sqlite3_mprintf("%s", sqlite3_errmsg(from->db));
  if (code != SQLITE_OK) return sqlite3_finalize(query), code;
  sqlite3BtreeEnter(from);
  sqlite3BtreeEnter(to);
  to->db->busyHandler.nBusy = 0;
  code = sqlite3BtreeBeginTrans(to, 2, NULL);
  if (code == SQLITE_OK) code = check_may_replace(to);
  if (code == SQLITE_OK) code = copy_trees(to, from);
  sqlite3BtreeLeave(from);
  take_cause(from->db, cause);
  if (code == SQLITE_OK && (code = sqlite3_step(query)) == SQLITE_DONE) code = SQLITE_OK;
  sqlite3_finalize(query);
  if (code == SQLITE_OK) code = sqlite3BtreeCommit(to);
  take_cause(to->db, cause);
  if (code != SQLITE_OK) sqlite3BtreeRollback(to, SQLITE_OK, 0);
  sqlite3BtreeLeave(to);
  sqlite3ResetAllSchemasOfConnection(to->db);
  return code;
}

sqlite3_backup* sqlite3_backup_init(sqlite3* to, const char* to_schema, sqlite3* from,
                                    const char* from_schema) {
  Backup* const backup = sqlite3MallocZero(sizeof *backup);
  if (backup == NULL) {
    sqlite3_mutex_enter(to->mutex);
    sqlite3Error(to, SQLITE_NOMEM_BKPT);
    sqlite3_mutex_leave(to->mutex);
    return NULL;
  }
  backup->own = NATIVE(sqlite3_backup_init)(to, to_schema, from, from_schema);
  if (backup->own == NULL) return sqlite3_free(backup), NULL;
  backup->to = btree_named(to, to_schema);
  backup->from = btree_named(from, from_schema);
  if (file_of(backup->to) == NULL && file_of(backup->from) == NULL) backup->to = NULL;
  return (sqlite3_backup*)backup;
}

int sqlite3_backup_step(sqlite3_backup* handle, int pages) {
  Backup* const backup = (Backup*)handle;
  if (backup->to == NULL) return NATIVE(sqlite3_backup_step)(backup->own, pages);
  const int last = backup->code & 0xff;
  if (last != SQLITE_OK && last != SQLITE_BUSY && last != SQLITE_LOCKED) return backup->code;
  sqlite3_mutex_enter(backup->from->db->mutex);
  sqlite3_mutex_enter(backup->to->db->mutex);
  sqlite3_free(backup->cause);
  backup->cause = NULL;
  if (sqlite3BtreeTxnState(backup->from) == SQLITE_TXN_WRITE) {
    backup->code = SQLITE_BUSY;
  } else if (pages == 0) {
    backup->code = SQLITE_OK;
  } else {
    const int code = copy_database(backup->to, backup->from, &backup->cause);
    backup->code = code == SQLITE_OK ? SQLITE_DONE : (code & 0xff) == SQLITE_BUSY ? SQLITE_BUSY : code;
  }
  sqlite3_mutex_leave(backup->to->db->mutex);
  sqlite3_mutex_leave(backup->from->db->mutex);
  rows_resume_jump();
  return backup->code;
}

int sqlite3_backup_finish(sqlite3_backup* handle) {
  Backup* const backup = (Backup*)handle;
  if (backup == NULL) return SQLITE_OK;
  sqlite3* const db = backup->to != NULL ? backup->to->db : NULL;
  const bool stays_open = db != NULL && db->eOpenState != SQLITE_STATE_ZOMBIE;
  int code = NATIVE(sqlite3_backup_finish)(backup->own);
  if (backup->code != SQLITE_OK && backup->code != SQLITE_DONE) code = backup->code;
  if (stays_open && code != SQLITE_OK) {
    sqlite3_mutex_enter(db->mutex);
    sqlite3ErrorWithMsg(db, code, backup->cause != NULL ? "%s" : NULL, backup->cause);
    sqlite3_mutex_leave(db->mutex);
  }
  sqlite3_free(backup->cause);
  sqlite3_free(backup);
  return code;
}

// The whole database counts as one page.
int sqlite3_backup_remaining(sqlite3_backup* handle) {
  const Backup* const backup = (Backup*)handle;
  return backup->to == NULL ? NATIVE(sqlite3_backup_remaining)(backup->own) : backup->code != SQLITE_DONE;
}

int sqlite3_backup_pagecount(sqlite3_backup* handle) {
  const Backup* const backup = (Backup*)handle;
  return backup->to == NULL ? NATIVE(sqlite3_backup_pagecount)(backup->own) : 1;
}

// The bytes are those of a file of SQLite's own.
unsigned char* sqlite3_serialize(sqlite3* db, const char* schema, sqlite3_int64* size, unsigned flags) {
  Btree* const from = btree_named(db, schema);
  if (file_of(from) == NULL) return NATIVE(sqlite3_serialize)(db, schema, size, flags);
  if (size != NULL) *size = -1;
  sqlite3* memory = NULL;
  unsigned char* bytes = NULL;
  char* cause = NULL;
  int code = sqlite3_open_v2(":memory:", &memory, SQLITE_OPEN_READWRITE | SQLITE_OPEN_NOMUTEX, NULL);
  sqlite3_mutex_enter(db->mutex);
  if (code == SQLITE_OK) code = copy_database(memory->aDb[0].pBt, from, &cause);
  if (code == SQLITE_OK) {
    bytes = NATIVE(sqlite3_serialize)(memory, "main", size, flags);
  } else {
    sqlite3ErrorWithMsg(db, code, cause != NULL ? "%s" : NULL, cause);
  }
  sqlite3_mutex_leave(db->mutex);
  sqlite3_free(cause);
  sqlite3_close(memory);
  return bytes;
}
