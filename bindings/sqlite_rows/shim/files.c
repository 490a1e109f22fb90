// The b-tree's calls on a whole file: opening it, its header, and its trees.
#include "sqlite_rows/shim/shim.h"

static RowsStore* store_under(Btree* btree) {
  RowsStore* store = NULL;
  sqlite3OsFileControl(sqlite3PagerFile(sqlite3BtreePager(btree)), ROWS_CONTROL_STORE, &store);
  return store;
}

static int has_programs_handler(void* shared) {
  const sqlite3* const db = ((BtShared*)shared)->db;
  return db->busyHandler.xBusyHandler != NULL && db->busyTimeout == 0;
}

static int take_over(Btree* btree, RowsStore* store) {
  RowsFile* const file = sqlite3MallocZero(sizeof *file);
  RowsSession* const session = file != NULL ? session_join(btree->db) : NULL;
  if (session == NULL) return sqlite3_free(file), SQLITE_NOMEM_BKPT;
  *file = (RowsFile){.btree = btree, .store = store, .session = session, .journal_mode = "delete"};
  btree->pRows = file;
  rows_on_pragma(store, answer_pragma, file);
  rows_tell_handlers_by(store, has_programs_handler);
  sqlite3PagerSetJournalMode(sqlite3BtreePager(btree),
                             PAGER_JOURNALMODE_MEMORY);  // so it is in no super-journal
  return SQLITE_OK;
}

int sqlite3BtreeOpen(sqlite3_vfs* vfs, const char* name, sqlite3* db, Btree** btree, int flags,
                     int vfs_flags) {
  if (db->nDb == 2 && db->aDb[0].pBt == NULL && db->aDb[0].pSchema == NULL) learn_own_collations(db);
  int code = NATIVE(sqlite3BtreeOpen)(vfs, name, db, btree, flags, vfs_flags);
  RowsStore* const store = code == SQLITE_OK ? store_under(*btree) : NULL;
  if (store == NULL) return code;
  const bool is_shared = (*btree)->sharable;
  if (!is_shared && (code = take_over(*btree, store)) == SQLITE_OK) return code;
  NATIVE(sqlite3BtreeClose)(*btree);
  *btree = NULL;
  // There are no pages to share, and each connection needs a transaction of its own.
  return is_shared ? sqlite3BtreeOpen(vfs, name, db, btree, flags, vfs_flags & ~SQLITE_OPEN_SHAREDCACHE)
                   : code;
}

int sqlite3BtreeClose(Btree* btree) {
  RowsFile* const file = file_of(btree);
  if (file != NULL) {
    rows_end(file->store);
    log_stop(file->session->log);
    session_leave(file->session);
    sqlite3_free(file);
    btree->pRows = NULL;
    btree->inTrans = TRANS_NONE;
  }
  return NATIVE(sqlite3BtreeClose)(btree);
}

// FTS5 keeps its index's structure for as long as the data version stays. A transaction that had not read it again would
// not be validated against it, so for SQLite's own statements the version changes with each.
static u32 data_version(const RowsFile* file) {
  const sqlite3* const db = file->session->db;
  const bool is_programs = file->session->depth == 1 && db->nVdbeExec == 1 && db->pParse == NULL;
  return is_programs ? rows_data_version(file->store) : file->transactions;
}

void sqlite3BtreeGetMeta(Btree* btree, int index, u32* value) {
  const RowsFile* const file = file_of(btree);
  if (file == NULL) {
    NATIVE(sqlite3BtreeGetMeta)(btree, index, value);
  } else {
    *value = index == BTREE_DATA_VERSION ? data_version(file) : rows_meta(file->store, index);
  }
}

int sqlite3BtreeUpdateMeta(Btree* btree, int index, u32 value) {
  RowsFile* const file = file_of(btree);
  if (file == NULL) return NATIVE(sqlite3BtreeUpdateMeta)(btree, index, value);
  if (index == BTREE_TEXT_ENCODING && value > SQLITE_UTF8)
    return refuse(
        file, "a database with rows stores only UTF-8; for UTF-16, make it with pages (file:NAME?vfs=wharf)");
  const int code = checked(file, rows_set_meta(file->store, index, value));
  file->schema_stamp = rows_schema_stamp(file->store);
  return code;
}

// SQLite checks the schema's root pages against this.
Pgno sqlite3BtreeLastPage(Btree* btree) {
  const RowsFile* const file = file_of(btree);
  return file != NULL ? rows_meta(file->store, ROWS_META_LAST_TREE) : NATIVE(sqlite3BtreeLastPage)(btree);
}

int sqlite3BtreeCreateTable(Btree* btree, Pgno* tree, int flags) {
  RowsFile* const file = file_of(btree);
  if (file == NULL) return NATIVE(sqlite3BtreeCreateTable)(btree, tree, flags);
  return checked(file, rows_create_tree(file->store, tree));
}

int sqlite3BtreeDropTable(Btree* btree, int tree, int* moved) {
  RowsFile* const file = file_of(btree);
  if (file == NULL) return NATIVE(sqlite3BtreeDropTable)(btree, tree, moved);
  *moved = 0;
  return checked(file, rows_drop_tree(file->store, tree));
}

int sqlite3BtreeClearTable(Btree* btree, int tree, i64* changes) {
  RowsFile* const file = file_of(btree);
  if (file == NULL) return NATIVE(sqlite3BtreeClearTable)(btree, tree, changes);
  int64_t count = 0;
  const int code =
      changes != NULL ? rows_count_tree(file->store, tree, &btree->db->u1.isInterrupted, &count) : SQLITE_OK;
  if (changes != NULL) *changes += count;
  return checked(file, code != SQLITE_OK ? code : rows_clear_tree(file->store, tree));
}
