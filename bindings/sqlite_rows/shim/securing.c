// Makes each result of a transaction safe to show: what it depends on is locked, up to date and durable. So the commit will not have
// to be refused for it.
//
// A step runs first, and what it used is locked afterwards. If that has changed meanwhile, the step is done again on a newer snapshot,
// by itself if it can be, and otherwise after a replay of all before it.
#include "sqlite_rows/shim/shim.h"

enum {
  TRIES_MAX = 16,          // each may read other rows
  SKIPPED_ROWS_MAX = 1000  // to go on with a query, it is run again past the rows that it has shown
};

// What a rollback of one statement must put back.
typedef struct Counts {
  i64 last_rowid, changes, total_changes, deferred, deferred_immediate;
} Counts;

static Counts counts_of(const sqlite3* db) {
  return (Counts){db->lastRowid, db->nChange, db->nTotalChange, db->nDeferredCons, db->nDeferredImmCons};
}

static void restore(sqlite3* db, const Counts* counts) {
  db->lastRowid = counts->last_rowid;
  db->nChange = counts->changes;
  db->nTotalChange = counts->total_changes;
  db->nDeferredCons = counts->deferred;
  db->nDeferredImmCons = counts->deferred_immediate;
}

void await_durable(RowsFile* file) {
  check_later(file, rows_await_durable(file->store));
}

// The kind of a transaction is the shape of its first statement.
static void note_first_step(RowsSession* session, RowsFile* file, Vdbe* statement) {
  statement->rowsShown = 0;
  if (!statement->readOnly || is_transaction_control(statement)) ++session->writes;
  statement->rowsWrites = session->writes;
  if (session->db->autoCommit || !statement->bIsReader || is_transaction_control(statement)) return;
  session->has_written = session->has_written || !statement->readOnly;
  if (session->has_kind || file->btree->inTrans == TRANS_READ)
    check_later(file, rows_note_step(file->store, shape_of(statement)));
  if (session->has_kind) return;
  session->has_kind = true;
  check_later(file,
              rows_set_kind(file->store, (uint64_t)shape_of(statement) << 2 | (file->btree->inTrans + 1)));
}

void begin_securing(RowsSession* session, RowsFile* file) {
  session->has_kind = session->has_secured = session->has_postponed = session->has_doubtful_count = false;
  session->has_written = false;
  session->has_only_written = true;
  rows_set_kind(file->store, 0);
}

// Whether all that the program has been told is that its write did not fail, as it nearly never would.
static bool is_plain_write(RowsFile* file, Vdbe* statement, int code) {
  if (code != SQLITE_DONE || rows_has_drawn_in_order(file->store)) return false;
  return is_transaction_control(statement) ||
         (statement->changeCntOn && statement->nResColumn == 0 && !checks_values(statement));
}

// A kind that looks at a count which can differ is not steady.
void note_look_at_count(RowsSession* session) {
  const RowsFile* const file = file_of(session->db->aDb[0].pBt);
  if (file != NULL && session->has_doubtful_count) rows_note_repeat(file->store, false);
  session->has_doubtful_count = false;
}

static bool is_result(int code) {
  code &= 0xff;
  return code == SQLITE_ROW || code == SQLITE_DONE || code == SQLITE_CONSTRAINT || code == SQLITE_ERROR ||
         code == SQLITE_MISMATCH || code == SQLITE_FULL;
}

static bool may_redo(const RowsSession* session, Vdbe* statement, bool is_first) {
  if (!may_run_alone_again(statement)) return false;
  return is_first || (statement->readOnly && !statement->expired && !is_volatile(statement) &&
                      statement->rowsShown <= SKIPPED_ROWS_MAX && statement->rowsWrites == session->writes);
}

static int step_past_shown_rows(Vdbe* statement) {
  int code = NATIVE(sqlite3_step)((sqlite3_stmt*)statement);
  for (u32 left = statement->rowsShown; left > 0 && code == SQLITE_ROW; --left)
    code = NATIVE(sqlite3_step)((sqlite3_stmt*)statement);
  return code;
}

// False if it goes on with what it has. A transaction that has only read is not replayed once it has shown anything, since that
// might fail.
static bool try_again(RowsSession* session, RowsFile* file, Vdbe* statement, bool is_first,
                      const Counts* before, int* code) {
  sqlite3* const db = session->db;
  const bool has_shown = session->has_secured || session->has_failed_to_prepare;
  const bool is_writer = session->has_written && file->btree->inTrans == TRANS_WRITE;
  const bool may_replay = (is_first ? is_writer || !has_shown : is_writer && statement->readOnly) &&
                          !has_other_runs(statement) && log_is_whole(session->log) &&
                          may_run_again(statement) && !is_transaction_control(statement);
  const bool is_redone = may_redo(session, statement, is_first);
  if (!is_redone && !may_replay) return false;

  const int old_code = *code;
  const i64 old_changes = db->nChange;
  const u8 tracing = db->mTrace;
  db->mTrace = 0;
  int has_advanced = false;
  if (is_redone) {
    NATIVE(sqlite3_reset)((sqlite3_stmt*)statement);
    restore(db, before);
    check_later(file, rows_retract(file->store, &has_advanced));
  }
  const bool is_replayed = !has_advanced && may_replay && session->failure == SQLITE_OK;
  if (session->failure == SQLITE_OK && (!is_replayed || replay_all(session, statement, false))) {
    check_later(file, rows_mark(file->store));
    *code = is_replayed ? NATIVE(sqlite3_step)((sqlite3_stmt*)statement) : step_past_shown_rows(statement);
    if (session->has_only_written) {
      rows_note_repeat(file->store, *code == old_code);
      session->has_doubtful_count = session->has_doubtful_count || db->nChange != old_changes;
    }
  }
  session->is_replaying = false;
  db->mTrace = tracing;
  return has_advanced || is_replayed;
}

static int secure(RowsSession* session, RowsFile* file, Vdbe* statement, bool is_first, const Counts* before,
                  int code) {
  for (int tries = 0; session->failure == SQLITE_OK && !session->has_lost; ++tries) {
    if (rows_access(file->store) == ROWS_NO_ACCESS) break;
    int is_current = false;
    if (is_result(code)) check_later(file, rows_secure(file->store, &is_current));
    if (session->failure != SQLITE_OK) break;
    if (!is_current && is_result(code) && tries < TRIES_MAX &&
        try_again(session, file, statement, is_first, before, &code))
      continue;
    // What cannot be replayed may show its reads in other ways than by a step.
    if (!session->has_lost && (!is_current || !log_is_whole(session->log))) await_durable(file);
    break;
  }
  return code;
}

int step_securely(RowsSession* session, Vdbe* statement, bool is_first) {
  sqlite3* const db = session->db;
  RowsFile* const file = file_of(db->aDb[0].pBt);
  if (file == NULL) return step_with_replays(session, statement, is_first);
  if (is_first) note_first_step(session, file, statement);
  if (is_first) take_turn_ahead(file, statement);
  if (session->has_lost) return SQLITE_BUSY_SNAPSHOT;
  if (!may_run_again(statement)) await_durable(file);
  if (!db->autoCommit) check_later(file, rows_mark(file->store));
  const Counts before = counts_of(db);
  const u32 shown = statement->rowsShown, writes = statement->rowsWrites;
  int code = step_with_replays(session, statement, is_first);
  statement->rowsShown = shown, statement->rowsWrites = writes;  // it may have been prepared again

  const RowsAccess access = rows_access(file->store);
  if (access == ROWS_EXCLUSIVE || (access == ROWS_OPTIMISTIC && !db->autoCommit)) {
    session->has_only_written = session->has_only_written && is_plain_write(file, statement, code);
    if (session->has_only_written && statement->changeCntOn && db->nChange == 0)
      session->has_doubtful_count = true;
    // A steady kind leaves its locks to its commit, and so shares flushes even on the hottest row.
    const bool postpones = access == ROWS_OPTIMISTIC && session->has_only_written && !session->has_secured &&
                           log_is_whole(session->log) && may_run_again(statement) &&
                           (!session->has_kind || rows_is_steady(file->store));
    session->has_postponed = session->has_postponed || (postpones && session->has_kind);
    if (!postpones) code = secure(session, file, statement, is_first, &before, code);
    session->has_secured = session->has_secured || !postpones;
  }
  statement->rowsShown = shown + 1, statement->rowsWrites = writes;
  return code;
}
