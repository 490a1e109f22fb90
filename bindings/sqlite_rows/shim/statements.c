// The program's calls on statements. They are logged, a commit that lost is replayed, and one that cannot be is refused.
#include "sqlite_rows/shim/shim.h"

// The last has the turn, and so cannot lose.
enum { REPLAYS_MAX = 3 };

static const char conflict_message[] =
    "database is locked: another commit changed what this transaction had read; roll back and run it again";
static const char timeout_message[] =
    "database is locked: another transaction held off this one's commit for the whole busy timeout; roll "
    "back and run it "
    "again";

// SQLite runs statements of its own inside the program's, and as it prepares them.
static bool is_programs_call(const RowsSession* session, int depth) {
  const sqlite3* const db = session->db;
  return session->depth == depth && db->pParse == NULL && !db->init.busy && db->nVdbeExec == 0;
}

// sqlite3_blob_open steps its statement before it has finished preparing it.
static bool opens_programs_blob(const RowsSession* session, const Vdbe* statement) {
  const sqlite3* const db = session->db;
  return session->depth == 1 && db->pParse != NULL && db->pParse->pVdbe == statement &&
         db->pParse->pOuterParse == NULL && db->nVdbeExec == 0;
}

// Null, with nothing held, unless the connection has rows.
static RowsSession* enter(sqlite3_stmt* statement) {
  sqlite3* const db = statement != NULL ? ((Vdbe*)statement)->db : NULL;
  if (db == NULL) return NULL;
  sqlite3_mutex_enter(db->mutex);
  if (db->pRows == NULL) return sqlite3_mutex_leave(db->mutex), NULL;
  RowsSession* const session = session_join(db);
  if (session->depth++ == 0) session->running = (Vdbe*)statement;
  return session;
}

static int leave(RowsSession* session, int code) {
  sqlite3* const db = session->db;
  const bool is_outermost = --session->depth == 0;
  if (is_outermost) session->running = NULL;
  session_leave(session);
  sqlite3_mutex_leave(db->mutex);
  if (is_outermost) rows_resume_jump();
  return code;
}

// ---- Refusals ----

// The statement keeps the error too. Python's commit() ignores what the step returns, and asks sqlite3_finalize.
static int fail(Vdbe* statement, int code, const char* message) {
  NATIVE(sqlite3_reset)((sqlite3_stmt*)statement);
  statement->eVdbeState = VDBE_HALT_STATE;
  statement->pc = 0;
  statement->rc = code;
  sqlite3VdbeError(statement, "%s", message);
  return sqlite3VdbeTransferError(statement) & statement->db->errMask;
}

// A rollback keeps the view for a virtual table's own queries, which end just after it. The next statement must not get that.
static void end_unused_views(sqlite3* db) {
  for (int index = 0; index < db->nDb && db->autoCommit && db->nVdbeRead == 0; ++index) {
    Btree* const btree = db->aDb[index].pBt;
    if (file_of(btree) != NULL && btree->inTrans == TRANS_READ) sqlite3BtreeRollback(btree, SQLITE_OK, 0);
  }
}

static void roll_back(sqlite3* db, Vdbe* statement) {
  statement->rc = SQLITE_ABORT;  // so that halting it commits nothing
  NATIVE(sqlite3_reset)((sqlite3_stmt*)statement);
  ++db->nVdbeRead;  // as for a ROLLBACK statement, so that the other statements count as queries
  if (!db->autoCommit) sqlite3RollbackAll(db, SQLITE_ABORT_ROLLBACK);
  --db->nVdbeRead;
  sqlite3CloseSavepoints(db);
  db->autoCommit = 1;
  end_unused_views(db);
}

// A program that runs only the refused statement again must not commit the rest of its transaction without the start.
static void doom(RowsSession* session, int code, const char* message) {
  sqlite3* const db = session->db;
  char* const sql =
      session->outer_savepoint != NULL ? sqlite3_mprintf("SAVEPOINT \"%w\"", session->outer_savepoint) : NULL;
  for (int left = session->outer_namesakes; sql != NULL && left > 0; --left)
    sqlite3_exec(db, sql, NULL, NULL, NULL);
  sqlite3_free(sql);
  db->autoCommit = 0;
  session->doom = code;
  sqlite3_free(session->doom_message);
  session->doom_message = sqlite3_mprintf("%s", message);
}

// A name means the innermost savepoint that has it.
static bool lifts_doom(const RowsSession* session, const Vdbe* statement) {
  return is_rollback(statement) ||
         (session->db->nSavepoint == 0 &&
          operation_on_savepoint(statement, session->outer_savepoint) == SAVEPOINT_ROLLBACK);
}

// The program may unwind the savepoints that hide the outer one, or it could never name that.
static int step_doomed(const RowsSession* session, Vdbe* statement) {
  const int operation = operation_on_savepoint(statement, session->outer_savepoint);
  if (session->db->nSavepoint > 0 && (operation == SAVEPOINT_ROLLBACK || operation == SAVEPOINT_RELEASE))
    return NATIVE(sqlite3_step)((sqlite3_stmt*)statement);
  return fail(statement, session->doom, session->doom_message != NULL ? session->doom_message : "");
}

static int refuse_transaction(RowsSession* session, Vdbe* statement, bool was_explicit, int code,
                              const char* message) {
  log_stop(session->log);
  roll_back(session->db, statement);
  if (was_explicit) doom(session, code, message);
  return fail(statement, code, message);
}

// Gives the statement the cause of a failure in the store, and undoes what SQLite would keep of a refused one.
static int conclude(RowsSession* session, Vdbe* statement, bool was_explicit, int code) {
  sqlite3* const db = session->db;
  if (session->has_lost) {
    code = refuse_transaction(session, statement, was_explicit, SQLITE_BUSY_SNAPSHOT, conflict_message);
  } else if (session->cause_code == SQLITE_BUSY_TIMEOUT && was_explicit) {
    code = refuse_transaction(session, statement, true, SQLITE_BUSY_SNAPSHOT, timeout_message);
  } else if (session->failure != SQLITE_OK) {
    const char* const message = session->cause != NULL ? session->cause : sqlite3ErrStr(session->failure);
    code = refuse_transaction(session, statement, was_explicit, session->failure, message);
  } else if (session->cause != NULL && code != SQLITE_ROW && statement->rc == session->cause_code) {
    sqlite3VdbeError(statement, "%s", session->cause);
    sqlite3ErrorWithMsg(db, db->errCode, "%s", session->cause);
  }
  sqlite3_free(session->cause);
  session->cause = NULL;
  session->cause_code = session->failure = SQLITE_OK;
  session->has_lost = false;
  return code;
}

// ---- Steps ----

// A blob has no text. One of the program's stops the log, and a rollback closes a virtual table's.
bool has_other_runs(const Vdbe* statement) {
  if (statement->db->nVdbeActive == (statement->eVdbeState == VDBE_RUN_STATE)) return false;
  for (const Vdbe* other = statement->db->pVdbe; other != NULL; other = other->pVNext) {
    if (other != statement && other->eVdbeState == VDBE_RUN_STATE && other->zSql != NULL) return true;
  }
  return false;
}

bool is_in_replay(const RowsSession* session) {
  return session->is_replaying && session->has_lost;
}

bool replay_all(RowsSession* session, Vdbe* statement, bool in_turn) {
  sqlite3* const db = session->db;
  RowsStore* const store = file_of(db->aDb[0].pBt)->store;
  const uint64_t flags = db->flags;
  session->has_lost = true;
  rows_keep_locks(store, true);
  roll_back(db, statement);
  ++session->replays;
  session->is_replaying = true;
  session->replays_in_turn = in_turn;
  db->flags = flags;
  session->has_lost = !replay(session);
  if (session->has_lost && session->has_postponed) rows_note_repeat(store, false);
  return !session->has_lost;
}

static int step_once(RowsSession* session, Vdbe* statement) {
  return session->keeps_result ? step_to_end(session, statement)
                               : NATIVE(sqlite3_step)((sqlite3_stmt*)statement);
}

// The statement that lost is the one that commits. It has shown nothing, so it is simply run again after the others.
int step_with_replays(RowsSession* session, Vdbe* statement, bool is_first) {
  sqlite3* const db = session->db;
  const uint64_t flags = db->flags;
  int code = step_once(session, statement);
  for (int replays = 1; session->has_lost && replays <= REPLAYS_MAX; ++replays) {
    if (!is_first || db->nVdbeActive > 0 || !log_is_whole(session->log) || !may_run_again(statement)) break;
    if (!replay_all(session, statement, replays == REPLAYS_MAX)) break;
    db->flags = flags;
    code = step_once(session, statement);
  }
  session->is_replaying = session->replays_in_turn = false;
  return code;
}

static void stop_keeping_locks(const RowsSession* session) {
  const RowsFile* const file = file_of(session->db->aDb[0].pBt);
  if (file != NULL) rows_keep_locks(file->store, false);
}

// Whatever is in the log once a transaction has ended has been committed or given up.
static void note_any_ending(RowsSession* session, const Vdbe* statement) {
  if (session->db->autoCommit && statement->eVdbeState != VDBE_RUN_STATE) log_stop(session->log);
  end_unused_views(session->db);
}

static void note_beginning(RowsSession* session) {
  const sqlite3* const db = session->db;
  sqlite3_free(session->outer_savepoint);
  session->outer_savepoint = db->isTransactionSavepoint ? sqlite3_mprintf("%s", db->pSavepoint->zName) : NULL;
}

// They are gone by the time of a refusal.
static void count_outer_namesakes(RowsSession* session) {
  session->outer_namesakes = 0;
  if (session->outer_savepoint == NULL) return;
  for (const Savepoint* each = session->db->pSavepoint; each != NULL; each = each->pNext)
    session->outer_namesakes += sqlite3StrICmp(each->zName, session->outer_savepoint) == 0;
}

static int step(RowsSession* session, Vdbe* statement) {
  sqlite3* const db = session->db;
  const bool is_first = statement->eVdbeState != VDBE_RUN_STATE;
  const bool was_explicit = !db->autoCommit;
  const bool is_main_ours = file_of(db->aDb[0].pBt) != NULL;
  if (session->doom != SQLITE_OK && was_explicit && !lifts_doom(session, statement))
    return step_doomed(session, statement);
  session->doom = SQLITE_OK;

  const bool begins = is_first && !was_explicit && db->nVdbeActive == 0;
  if (is_first && !was_explicit && is_main_ours) begin_securing(session, file_of(db->aDb[0].pBt));
  session->keeps_result = begins && is_main_ours && returns_rows(statement);
  if (begins) {
    const bool may_lose = is_main_ours && (!statement->readOnly || is_transaction_control(statement));
    session->has_failed_to_prepare = false;
    may_lose ? log_start(session->log, db) : log_stop(session->log);
  }
  const uint64_t flags = db->flags;
  int code = step_securely(session, statement, is_first);
  stop_keeping_locks(session);
  session->turn_code = SQLITE_OK;
  code = conclude(session, statement, was_explicit, code);
  session->keeps_result = false;
  if (!was_explicit && !db->autoCommit) note_beginning(session);
  if (is_transaction_control(statement)) count_outer_namesakes(session);
  note_any_ending(session, statement);
  log_step(session->log, statement, is_first, flags, code);
  if (code != SQLITE_DONE) drop_result(statement);
  return statement->rowsResult != NULL ? show_next_row(statement) : code;
}

int sqlite3_step(sqlite3_stmt* statement) {
  RowsSession* const session = enter(statement);
  if (session == NULL) return NATIVE(sqlite3_step)(statement);
  if (((Vdbe*)statement)->rowsResult != NULL) return leave(session, show_next_row((Vdbe*)statement));
  const bool is_programs = is_programs_call(session, 1) || opens_programs_blob(session, (Vdbe*)statement);
  return leave(session, is_programs ? step(session, (Vdbe*)statement) : NATIVE(sqlite3_step)(statement));
}

// A statement that is reset half-way keeps its writes, and may commit.
int sqlite3_reset(sqlite3_stmt* statement) {
  RowsSession* const session = enter(statement);
  if (session == NULL) return NATIVE(sqlite3_reset)(statement);
  Vdbe* const vdbe = (Vdbe*)statement;
  drop_result(vdbe);
  const bool ends_run = is_programs_call(session, 1) && vdbe->eVdbeState == VDBE_RUN_STATE;
  const int code = NATIVE(sqlite3_reset)(statement);
  if (ends_run) {
    session->has_lost = false;
    stop_keeping_locks(session);
    note_any_ending(session, vdbe);
    log_reset(session->log, vdbe, code);
  }
  return leave(session, code);
}

// A query that is under way could not be run again without them.
int sqlite3_clear_bindings(sqlite3_stmt* statement) {
  RowsSession* const session = enter(statement);
  if (session == NULL) return NATIVE(sqlite3_clear_bindings)(statement);
  if (((Vdbe*)statement)->eVdbeState == VDBE_RUN_STATE) ++session->writes;
  return leave(session, NATIVE(sqlite3_clear_bindings)(statement));
}

// SQLite's own may close the connection, so the session is left first.
int sqlite3_finalize(sqlite3_stmt* statement) {
  const bool is_running = statement != NULL && ((Vdbe*)statement)->db != NULL && sqlite3_stmt_busy(statement);
  const int code = is_running ? sqlite3_reset(statement) : SQLITE_OK;
  const int last_code = NATIVE(sqlite3_finalize)(statement);
  return code != SQLITE_OK ? code : last_code;
}

// ---- The other ways in which a program learns what its statements did ----

static RowsLog* programs_log(sqlite3* db) {
  return db->pRows != NULL && is_programs_call(db->pRows, 0) ? db->pRows->log : NULL;
}

// Connecting a virtual table runs queries, and those fail if the schema has just changed, since it cannot be read again then.
// SQLite would give up with "vtable constructor failed".
static bool met_new_schema(const Parse* parse) {
  const sqlite3* const db = parse->db;
  return !parse->nested && !db->init.busy && db->nSchemaLock == 0 && DbHasProperty(db, 0, DB_ResetWanted);
}

int sqlite3RunParser(Parse* parse, const char* sql) {
  const int errors = parse_watching_authorizer(parse, sql);
  RowsSession* const session = parse->db->pRows;
  if (errors == 0 || session == NULL) return errors;
  if (met_new_schema(parse)) {
    sqlite3ResetOneSchema(parse->db, -1);
    parse->rc = SQLITE_ERROR_RETRY;
  } else if (session->depth == 0 && parse->pOuterParse == NULL) {
    session->has_failed_to_prepare = true;
  }
  return errors;
}

static sqlite3_int64 read_counter(sqlite3* db, Counter counter, sqlite3_int64 value) {
  if (db->pRows == NULL) return value;
  sqlite3_mutex_enter(db->mutex);
  if (programs_log(db) != NULL) {
    log_counter_read(programs_log(db), db, counter);
    if (counter != LAST_ROWID) note_look_at_count(db->pRows);
  }
  sqlite3_mutex_leave(db->mutex);
  return value;
}

sqlite3_int64 sqlite3_last_insert_rowid(sqlite3* db) {
  return read_counter(db, LAST_ROWID, NATIVE(sqlite3_last_insert_rowid)(db));
}

sqlite3_int64 sqlite3_changes64(sqlite3* db) {
  return read_counter(db, CHANGES, NATIVE(sqlite3_changes64)(db));
}

sqlite3_int64 sqlite3_total_changes64(sqlite3* db) {
  return read_counter(db, TOTAL_CHANGES, NATIVE(sqlite3_total_changes64)(db));
}

int sqlite3_changes(sqlite3* db) {
  return (int)sqlite3_changes64(db);
}

int sqlite3_total_changes(sqlite3* db) {
  return (int)sqlite3_total_changes64(db);
}

void sqlite3_set_last_insert_rowid(sqlite3* db, sqlite3_int64 rowid) {
  sqlite3_mutex_enter(db->mutex);
  NATIVE(sqlite3_set_last_insert_rowid)(db, rowid);
  if (programs_log(db) != NULL) log_rowid_set(programs_log(db), rowid);
  sqlite3_mutex_leave(db->mutex);
}
