// The b-tree's calls on transactions, and the choice of which ones run side by side.
//
// A transaction is optimistic if it may be, and a conflict at its commit is then hidden by a replay (statements.c). It takes
// the turn if the program asked for that, if it changes the schema, or if it could not be replayed.
#include "sqlite_rows/shim/shim.h"

typedef enum Need {
  NO_TURN,
  TURN_IF_POSSIBLE,  // it is validated if it cannot have it
  TURN,
} Need;

// SQLite commits its files one by one, the main one first. So only that may be refused.
static Need need_to_write(const RowsFile* file, int write_flag) {
  const RowsSession* const session = file->session;
  const sqlite3* const db = session->db;
  Vdbe* const statement = session->running;
  if (!is_main(file) || write_flag > 1 || statement == NULL) return TURN;
  if (is_begin(statement) && !db->autoCommit) return NO_TURN;  // it is about to fail
  if (is_begin(statement) && rows_meta(file->store, ROWS_META_MANY_WRITERS) == 0) return TURN;
  const bool may_replay = session->is_replaying || (log_is_whole(session->log) && may_run_again(statement));
  if (db->autoCommit && !is_begin(statement)) {
    const bool is_alone = db->nVdbeActive == db->nVdbeExec;
    const bool shows_nothing = statement->nResColumn == 0 || session->keeps_result;
    return may_replay && is_alone && shows_nothing && !changes_schema(statement) ? NO_TURN : TURN;
  }
  return may_replay && !changes_schema(statement) ? NO_TURN : TURN_IF_POSSIBLE;
}

// After a restore or a failover, another schema may have the number of the one that SQLite has loaded.
static void check_schema_stamp(RowsFile* file) {
  const uint64_t stamp = rows_schema_stamp(file->store);
  Schema* const schema = file->btree->pBt->pSchema;
  if (stamp != file->schema_stamp && schema != NULL && (schema->schemaFlags & DB_SchemaLoaded) != 0 &&
      (u32)schema->schema_cookie == rows_meta(file->store, BTREE_SCHEMA_VERSION)) {
    schema->schema_cookie = ~schema->schema_cookie;
    ++schema->iGeneration;
  }
  file->schema_stamp = stamp;
}

// It changes what SQLITE_FCNTL_DATA_VERSION gives.
static void note_new_data(RowsFile* file) {
  sqlite3PagerClearCache(sqlite3BtreePager(file->btree));
}

// A turn begins on commits that may not be durable. Only the steps of a statement that could be replayed are watched for those.
static int await_if_unwatched(RowsFile* file) {
  Vdbe* const statement = file->session->running;
  const bool is_watched = is_main(file) && statement != NULL && log_is_whole(file->session->log) &&
                          may_run_again(statement) && !changes_schema(statement);
  return is_watched ? SQLITE_OK : checked(file, rows_await_durable(file->store));
}

static int begin(RowsFile* file, RowsAccess access) {
  int code = checked(file, rows_begin(file->store, access, file->session->is_replaying));
  if (code == SQLITE_OK && access == ROWS_EXCLUSIVE) code = await_if_unwatched(file);
  if (code != SQLITE_OK) return code;
  ++file->transactions;
  RowsSession* const session = file->session;
  if (is_main(file)) {
    if (!session->is_replaying) session->first_schema_stamp = rows_schema_stamp(file->store);
    session->has_other_schema = session->first_schema_stamp != rows_schema_stamp(file->store);
  }
  check_schema_stamp(file);
  if (file->data_version != rows_data_version(file->store)) note_new_data(file);
  file->data_version = rows_data_version(file->store);
  return SQLITE_OK;
}

static int begin_first(RowsFile* file, int write_flag) {
  const bool may_write = is_main(file) && !sqlite3BtreeIsReadonly(file->btree);
  if (may_write && file->session->replays_in_turn) return begin(file, ROWS_EXCLUSIVE);
  const bool only_queries = !may_write || (file->session->db->flags & SQLITE_QueryOnly) != 0;
  if (write_flag == 0) return begin(file, only_queries ? ROWS_SNAPSHOT : ROWS_UNDECIDED);
  // What BEGIN IMMEDIATE needs depends on a stored setting, which has to be read first.
  const bool is_immediate =
      may_write && write_flag == 1 && file->session->running != NULL && is_begin(file->session->running);
  if (is_immediate || need_to_write(file, write_flag) == NO_TURN) {
    const int code = begin(file, ROWS_OPTIMISTIC);
    if (code != SQLITE_OK) return code;
    if (rows_access(file->store) == ROWS_OPTIMISTIC && need_to_write(file, write_flag) == NO_TURN)
      return code;
  }
  return begin(file, ROWS_EXCLUSIVE);
}

static int prepare_to_write(RowsFile* file, int write_flag) {
  const RowsAccess access = rows_access(file->store);
  const bool is_inner = file->btree->inTrans == TRANS_WRITE && file->session->depth > 1;
  if (access == ROWS_EXCLUSIVE || is_inner) return SQLITE_OK;
  const Need need = access == ROWS_OPTIMISTIC ? need_to_write(file, write_flag) : TURN;
  if (need == NO_TURN) return SQLITE_OK;
  const int code =
      file->session->turn_code != SQLITE_OK ? file->session->turn_code : rows_take_turn(file->store);
  if (code == SQLITE_OK) return await_if_unwatched(file);
  return code == SQLITE_BUSY_SNAPSHOT && need == TURN_IF_POSSIBLE ? SQLITE_OK : checked(file, code);
}

// Such a statement could not be replayed, or would change how the earlier ones are planned. So if the transaction is out of date,
// it is replayed first.
void take_turn_ahead(RowsFile* file, Vdbe* statement) {
  RowsSession* const session = file->session;
  sqlite3* const db = session->db;
  if (db->autoCommit || has_other_runs(statement) || rows_access(file->store) != ROWS_OPTIMISTIC ||
      is_transaction_control(statement) || !log_is_whole(session->log))
    return;
  // A later refusal could not undo what has no journal.
  const bool binds_main =
      writes_main(statement) || (file->btree->inTrans == TRANS_WRITE && writes_without_journal(statement));
  if (!binds_main || need_to_write(file, 1) == NO_TURN) return;
  db->busyHandler.nBusy = 0;
  session->turn_code = rows_take_turn(file->store);
  if (session->turn_code == SQLITE_BUSY_SNAPSHOT && replay_all(session, statement, true))
    session->turn_code = SQLITE_OK;
  session->is_replaying = session->replays_in_turn = false;
  if (!session->has_lost && rows_access(file->store) == ROWS_EXCLUSIVE) await_durable(file);
}

int sqlite3BtreeBeginTrans(Btree* btree, int write_flag, int* schema_version) {
  RowsFile* const file = file_of(btree);
  if (file == NULL) return NATIVE(sqlite3BtreeBeginTrans)(btree, write_flag, schema_version);
  if (write_flag != 0 && sqlite3BtreeIsReadonly(btree)) return SQLITE_READONLY;
  const bool is_first = rows_access(file->store) == ROWS_NO_ACCESS;
  int code = SQLITE_OK;
  if (is_first) {
    code = begin_first(file, write_flag);
  } else if (write_flag != 0) {
    code = prepare_to_write(file, write_flag);
  }
  if (code == SQLITE_OK && write_flag != 0)
    code = checked(file, rows_open_savepoints(file->store, btree->db->nSavepoint));
  if (code != SQLITE_OK) {
    if (is_first) rows_end(file->store);
    return code;
  }
  btree->inTrans = MAX(btree->inTrans, write_flag != 0 ? TRANS_WRITE : TRANS_READ);
  if (schema_version != NULL) *schema_version = (int)rows_meta(file->store, BTREE_SCHEMA_VERSION);
  return SQLITE_OK;
}

// Beside the statement that ends the transaction.
static bool has_queries(const Btree* btree) {
  return btree->db->nVdbeRead > 1;
}

// They would go on in another view than they began in. An expired statement can open no more cursors.
static void fail_queries(RowsFile* file, int code) {
  rows_trip_cursors(file->store, code, false);
  for (Vdbe* each = file->session->db->pVdbe; each != NULL; each = each->pVNext) {
    if (each->eVdbeState == VDBE_RUN_STATE && each != file->session->running && each->bIsReader)
      each->expired = 1;
  }
}

static void end(RowsFile* file) {
  if (!has_queries(file->btree)) rows_end(file->store);
  file->btree->inTrans = rows_access(file->store) != ROWS_NO_ACCESS ? TRANS_READ : TRANS_NONE;
}

int sqlite3BtreeCommitPhaseOne(Btree* btree, const char* super_journal) {
  RowsSession* const session = btree->db->pRows;
  if (session != NULL && session->failure != SQLITE_OK && btree->inTrans == TRANS_WRITE)
    return session->failure;
  // Only the program's own call commits. One that failed for it may succeed in a replay.
  if (session != NULL && is_in_replay(session) && btree->inTrans == TRANS_WRITE) return SQLITE_BUSY_SNAPSHOT;
  RowsFile* const file = file_of(btree);
  if (file == NULL) return NATIVE(sqlite3BtreeCommitPhaseOne)(btree, super_journal);
  if (btree->inTrans != TRANS_WRITE) return SQLITE_OK;
  int code =
      has_queries(btree) ? rows_take_turn(file->store) : SQLITE_OK;  // only so is their view sure to be kept
  if ((code & 0xff) == SQLITE_BUSY || code == SQLITE_OK) code = rows_commit(file->store, has_queries(btree));
  // After a plain SQLITE_BUSY, SQLite would let COMMIT be run again, and that would find nothing to commit.
  if (code == SQLITE_BUSY) code = SQLITE_BUSY_TIMEOUT;
  if (code == SQLITE_BUSY_SNAPSHOT) file->session->has_lost = true;
  if (code != SQLITE_OK) return checked(file, code);
  note_new_data(file);
  if (has_queries(btree) && rows_access(file->store) == ROWS_NO_ACCESS)
    fail_queries(file, SQLITE_BUSY_SNAPSHOT);
  btree->inTrans = TRANS_READ;
  return SQLITE_OK;
}

int sqlite3BtreeCommitPhaseTwo(Btree* btree, int cleans_up) {
  RowsFile* const file = file_of(btree);
  if (file == NULL) return NATIVE(sqlite3BtreeCommitPhaseTwo)(btree, cleans_up);
  end(file);
  return SQLITE_OK;
}

int sqlite3BtreeCommit(Btree* btree) {
  if (file_of(btree) == NULL) return NATIVE(sqlite3BtreeCommit)(btree);
  const int code = sqlite3BtreeCommitPhaseOne(btree, NULL);
  return code != SQLITE_OK ? code : sqlite3BtreeCommitPhaseTwo(btree, 0);
}

int sqlite3BtreeRollback(Btree* btree, int trip_code, int trips_only_writers) {
  RowsFile* const file = file_of(btree);
  if (file == NULL) return NATIVE(sqlite3BtreeRollback)(btree, trip_code, trips_only_writers);
  // The error that ends a transaction is shown too.
  const RowsSession* const session = file->session;
  if (session->running != NULL && !session->has_lost && !is_rollback(session->running)) await_durable(file);
  if (trip_code != SQLITE_OK) rows_trip_cursors(file->store, trip_code, trips_only_writers);
  if (btree->inTrans != TRANS_NONE && has_queries(btree) &&
      (rows_access(file->store) == ROWS_NO_ACCESS || rows_keep_only_view(file->store) != SQLITE_OK)) {
    rows_end(file->store);
    fail_queries(file, SQLITE_ABORT_ROLLBACK);
  }
  end(file);
  return SQLITE_OK;
}

int sqlite3BtreeTripAllCursors(Btree* btree, int code, int only_writers) {
  RowsFile* const file = file_of(btree);
  if (file == NULL) return NATIVE(sqlite3BtreeTripAllCursors)(btree, code, only_writers);
  rows_trip_cursors(file->store, code, only_writers);
  return SQLITE_OK;
}

int sqlite3BtreeBeginStmt(Btree* btree, int statement) {
  RowsFile* const file = file_of(btree);
  if (file == NULL) return NATIVE(sqlite3BtreeBeginStmt)(btree, statement);
  return checked(file, rows_open_savepoints(file->store, statement));
}

int sqlite3BtreeSavepoint(Btree* btree, int operation, int savepoint) {
  RowsFile* const file = file_of(btree);
  if (file == NULL) return NATIVE(sqlite3BtreeSavepoint)(btree, operation, savepoint);
  if (btree->inTrans != TRANS_WRITE) return SQLITE_OK;
  if (operation == SAVEPOINT_RELEASE) return checked(file, rows_release(file->store, savepoint));
  return checked(file, rows_roll_back_to(file->store, savepoint));
}
