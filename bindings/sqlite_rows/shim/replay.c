// A log of the calls that a program has made in one transaction, each with a digest of what it was shown.
//
// If they all show the same when they are made again on a later snapshot, the program would have made the same calls then.
// So the transaction can commit there, and the program cannot tell. What it never asked for, such as a new rowid, may differ.
#include "sqlite_rows/shim/shim.h"

// Past this the transaction is not replayed, and so tries to take the turn.
enum { LOG_BYTES_MAX = 16 << 20 };
enum { FEW_CALLS = 32 };  // whose memory is kept

// One run of a statement, from its first step to its end. Its values' bytes and its text follow it.
typedef struct Run {
  struct Run* next;
  const char* sql;
  uint64_t flags;         // the connection's, when it began
  const Vdbe* original;   // which may have been finalized once the run has ended
  struct Run* next_open;  // of those that have not
  sqlite3_stmt* copy;     // in a replay
  bool is_borrowed;       // that is the original
  bool goes_on;  // the original is a query that is being stepped, so the replay leaves it where it was
  int value_count;
  Mem values[];
} Run;

typedef struct Call {
  enum { ROWS, LAST_STEP, RESET, READ_COUNTER, SET_ROWID } kind;
  Run* run;
  int64_t number;  // how many rows, which counter, or the rowid
  uint64_t digest;
} Call;

struct RowsLog {
  bool is_whole;
  size_t bytes;
  Run* runs;
  Run* open_runs;
  Call* calls;
  size_t call_count, call_room;
  int64_t counters[3];  // at its start
  uint64_t seed;
};

// ---- Digests ----

static uint64_t mix(uint64_t digest, uint64_t word) {
  digest = (digest ^ word) * 0x9e3779b97f4a7c15;
  digest = (digest ^ digest >> 32) * 0xd6e8feb86659fd93;
  return digest ^ digest >> 32;
}

static uint64_t word_at(const char* bytes) {
  uint64_t word = 0;
  memcpy(&word, bytes, sizeof word);
  return word;
}

// Two chains, since each step waits for its last.
static uint64_t mix_bytes(uint64_t digest, const char* bytes, size_t size) {
  enum { WORD = sizeof(uint64_t), PAIR = 2 * WORD };
  uint64_t other = ~digest;
  size_t at = 0;
  for (; at + PAIR <= size; at += PAIR) {
    digest = mix(digest, word_at(bytes + at));
    other = mix(other, word_at(bytes + at + WORD));
  }
  char rest[PAIR] = {0};
  if (at < size) memcpy(rest, bytes + at, size - at);
  return mix(mix(digest, word_at(rest)), mix(other, word_at(rest + WORD)) + size);
}

static uint64_t mix_row(uint64_t digest, const Vdbe* statement) {
  for (int index = 0; index < statement->nResColumn; ++index) {
    Mem* const cell = &statement->pResultSet[index];
    const int type = sqlite3_value_type(cell);
    digest = mix(digest, type);
    if (type == SQLITE_TEXT || type == SQLITE_BLOB) {
      digest = mix(mix_bytes(digest, cell->z, cell->n), cell->flags & MEM_Zero ? cell->u.nZero : 0);
    } else if (type != SQLITE_NULL) {
      digest = mix(digest ^ (cell->flags & MEM_IntReal), word_at((const char*)&cell->u));
    }
  }
  return digest;
}

// Whether the transaction is still open counts, or a replay could run the rest outside one.
static uint64_t mix_result(uint64_t digest, const sqlite3* db, int code, const char* message) {
  digest = mix(mix(digest, db->autoCommit), code);
  return code == SQLITE_OK || message == NULL ? digest : mix_bytes(digest, message, strlen(message));
}

// A reset has taken the error out of the statement.
static uint64_t mix_ending(uint64_t digest, const Vdbe* statement, int code) {
  const bool has_failed = code != SQLITE_DONE && code != SQLITE_OK;
  // Programs learn the schema from the names of the columns, even with no row.
  for (int index = 0; !has_failed && index < statement->nResColumn; ++index)
    digest = mix_bytes(digest, statement->aColName[index].z, statement->aColName[index].n);
  return mix_result(digest, statement->db, has_failed && statement->rc == SQLITE_OK ? code : statement->rc,
                    statement->zErrMsg);
}

static int64_t* counter_in(sqlite3* db, Counter counter) {
  return (int64_t*)(counter == LAST_ROWID ? &db->lastRowid
                    : counter == CHANGES  ? &db->nChange
                                          : &db->nTotalChange);
}

// ---- Recording ----

RowsLog* log_create(void) {
  RowsLog* const log = sqlite3MallocZero(sizeof *log);
  if (log != NULL)
    log->seed = mix((uintptr_t)log, (uintptr_t)&log);  // sqlite3_randomness would move a program's sequence
  return log;
}

void log_stop(RowsLog* log) {
  while (log->runs != NULL) {
    Run* const run = log->runs;
    log->runs = run->next;
    sqlite3_free(run);
  }
  if (log->call_room > FEW_CALLS) sqlite3_free(log->calls), log->calls = NULL, log->call_room = 0;
  *log = (RowsLog){.seed = log->seed, .calls = log->calls, .call_room = log->call_room};
}

void log_spoil(RowsLog* log) {
  log->is_whole = false;
}

void log_destroy(RowsLog* log) {
  log_stop(log);
  sqlite3_free(log->calls);
  sqlite3_free(log);
}

void log_start(RowsLog* log, sqlite3* db) {
  log_stop(log);
  log->is_whole = true;
  for (int counter = 0; counter < ArraySize(log->counters); ++counter)
    log->counters[counter] = *counter_in(db, counter);
}

bool log_is_whole(const RowsLog* log) {
  return log->is_whole;
}

static bool has_room(RowsLog* log, size_t bytes) {
  return (log->bytes += bytes) <= LOG_BYTES_MAX;
}

static void add_call(RowsLog* log, Call call) {
  if (!log->is_whole) return;
  if (log->calls == NULL || log->call_count == log->call_room) {
    const size_t more = log->call_room + FEW_CALLS;
    Call* const calls = has_room(log, more * sizeof call)
                            ? sqlite3_realloc64(log->calls, (log->call_room + more) * sizeof call)
                            : NULL;
    if (calls == NULL) return log_stop(log);
    log->calls = calls;
    log->call_room += more;
  }
  log->calls[log->call_count++] = call;
}

// Text of any encoding may be followed by two zeros.
static size_t bytes_to_keep(const Mem* value) {
  return value->flags & (MEM_Str | MEM_Blob) ? (size_t)value->n + 2 : 0;
}

static bool add_run(RowsLog* log, const Vdbe* statement, uint64_t flags) {
  const size_t sql_size = strlen(statement->zSql) + 1;
  size_t size = sizeof(Run) + statement->nVar * sizeof(Mem) + sql_size;
  for (int index = 0; index < statement->nVar; ++index) size += bytes_to_keep(&statement->aVar[index]);
  Run* const run = has_room(log, size) ? sqlite3Malloc(size) : NULL;
  if (run == NULL) return false;
  *run = (Run){log->runs, NULL, flags, statement, log->open_runs, .value_count = statement->nVar};
  log->runs = log->open_runs = run;
  char* bytes = (char*)&run->values[run->value_count];
  for (int index = 0; index < run->value_count; ++index) {
    const Mem* const bound = &statement->aVar[index];
    Mem* const kept = &run->values[index];
    *kept = (Mem){.u = bound->u, .flags = bound->flags, .enc = bound->enc, .db = statement->db};
    if (bytes_to_keep(bound) == 0) continue;
    kept->flags = (kept->flags & ~(MEM_Dyn | MEM_Ephem)) | MEM_Static;
    kept->z = bytes, kept->n = bound->n;
    if (bound->n > 0) memcpy(bytes, bound->z, bound->n);
    bytes += bytes_to_keep(bound);
    bytes[-1] = bytes[-2] = 0;
  }
  run->sql = memcpy(bytes, statement->zSql, sql_size);
  return true;
}

// Null if the statement began before the log did.
static Run* find_run(RowsLog* log, const Vdbe* statement, bool has_ended) {
  for (Run** link = &log->open_runs; *link != NULL; link = &(*link)->next_open) {
    Run* const run = *link;
    if (run->original != statement) continue;
    if (has_ended) *link = run->next_open;
    return run;
  }
  return NULL;
}

void log_step(RowsLog* log, Vdbe* statement, bool was_first, uint64_t flags, int code) {
  if (!log->is_whole) return;
  if (was_first && !(may_run_again(statement) && add_run(log, statement, flags))) return log_stop(log);
  Run* const run = find_run(log, statement, statement->eVdbeState != VDBE_RUN_STATE);
  // A statement that found a lock taken has not ended, and would not find it so again.
  if (run == NULL || (code & 0xff) == SQLITE_BUSY) return log_stop(log);
  if (code != SQLITE_ROW)
    return add_call(log, (Call){LAST_STEP, run, 0, mix_ending(log->seed, statement, code)});
  Call* const last = log->call_count > 0 ? &log->calls[log->call_count - 1] : NULL;
  if (last == NULL || last->kind != ROWS || last->run != run)
    return add_call(log, (Call){ROWS, run, 1, mix_row(log->seed, statement)});
  ++last->number;
  last->digest = mix_row(last->digest, statement);
}

void log_reset(RowsLog* log, Vdbe* statement, int code) {
  Run* const run = find_run(log, statement, true);
  run == NULL ? log_stop(log) : add_call(log, (Call){RESET, run, 0, mix_ending(log->seed, statement, code)});
}

void log_counter_read(RowsLog* log, sqlite3* db, Counter counter) {
  add_call(log, (Call){READ_COUNTER, NULL, counter, *counter_in(db, counter)});
}

void log_rowid_set(RowsLog* log, int64_t rowid) {
  add_call(log, (Call){SET_ROWID, NULL, rowid, 0});
}

// ---- Replaying ----

// Preparing would take most of a replay's time, with its locks held. Programs keep their statements, so it is seldom needed.
static Vdbe* find_idle_original(const sqlite3* db, const Run* run) {
  Vdbe* found = db->pVdbe;
  while (found != NULL && found != run->original) found = found->pVNext;
  const bool is_idle = found != NULL && found->eVdbeState == VDBE_READY_STATE && !found->expired &&
                       found->expmask == 0 && (found->prepFlags & SQLITE_PREPARE_SAVESQL) != 0;
  return is_idle && found->nVar == run->value_count && strcmp(found->zSql, run->sql) == 0 ? found : NULL;
}

static void swap_values(Run* run) {
  for (int index = 0; index < run->value_count; ++index) {
    Mem* const bound = &((Vdbe*)run->copy)->aVar[index];
    const Mem other = run->values[index];
    run->values[index] = *bound;
    *bound = other;
  }
}

// A program may clear them while its query runs.
static bool has_values_of(const Vdbe* statement, const Run* run) {
  for (int index = 0; index < run->value_count; ++index) {
    if (sqlite3MemCompare(&statement->aVar[index], &run->values[index], NULL) != 0) return false;
  }
  return true;
}

// `flags` are the connection's now, and so those that its statements were prepared with.
static bool start_copy(sqlite3* db, Run* run, uint64_t flags) {
  db->flags = run->flags;
  // It keeps its bound values, since it may point into them after the log has gone.
  if (run->goes_on) return run->copy = (sqlite3_stmt*)run->original, has_values_of(run->original, run);
  run->copy = (sqlite3_stmt*)(run->flags == flags ? find_idle_original(db, run) : NULL);
  run->is_borrowed = run->copy != NULL;
  if (run->is_borrowed) return swap_values(run), may_run_again((Vdbe*)run->copy);
  if (sqlite3_prepare_v2(db, run->sql, -1, &run->copy, NULL) != SQLITE_OK || run->copy == NULL) return false;
  for (int index = 0; index < run->value_count; ++index) {
    if (sqlite3_bind_value(run->copy, index + 1, &run->values[index]) != SQLITE_OK) return false;
  }
  return may_run_again((Vdbe*)run->copy);
}

static void end_copy(Run* run) {
  Vdbe* const copy = (Vdbe*)run->copy;
  if (copy != NULL && run->is_borrowed) {
    NATIVE(sqlite3_reset)(run->copy);
    swap_values(run);
    if (copy->expmask != 0) copy->expired = 1;  // it was prepared again, for these values
  } else {
    NATIVE(sqlite3_finalize)(run->copy);
  }
  run->copy = NULL;
}

static bool shows_the_same(RowsSession* session, const Call* call, uint64_t flags) {
  sqlite3* const db = session->db;
  if (call->kind == READ_COUNTER) return (uint64_t)*counter_in(db, call->number) == call->digest;
  if (call->kind == SET_ROWID) return db->lastRowid = call->number, true;
  Run* const run = call->run;
  if (run->copy == NULL && !start_copy(db, run, flags)) {
    // A step that prepares its statement again can fail in that way too.
    return run->copy == NULL && call->kind == LAST_STEP &&
           mix_result(session->log->seed, db, sqlite3_extended_errcode(db), sqlite3_errmsg(db)) ==
               call->digest;
  }
  Vdbe* const statement = session->running = (Vdbe*)run->copy;
  uint64_t digest = session->log->seed;
  if (call->kind == ROWS) {
    for (int64_t row = 0; row < call->number; ++row) {
      if (NATIVE(sqlite3_step)(run->copy) != SQLITE_ROW) return false;
      digest = mix_row(digest, statement);
    }
    return digest == call->digest;
  }
  const int code = call->kind == RESET ? NATIVE(sqlite3_reset)(run->copy) : NATIVE(sqlite3_step)(run->copy);
  if (statement->eVdbeState == VDBE_RUN_STATE) return false;
  // Its step may have prepared it again.
  const bool is_same = mix_ending(digest, statement, code) == call->digest && may_run_again(statement);
  end_copy(run);
  return is_same;
}

bool replay(RowsSession* session) {
  RowsLog* const log = session->log;
  sqlite3* const db = session->db;
  Vdbe* const running = session->running;
  const uint64_t flags = db->flags;
  const u8 tracing = db->mTrace;
  db->mTrace = 0;
  for (int counter = 0; counter < ArraySize(log->counters); ++counter)
    *counter_in(db, counter) = log->counters[counter];
  Run* const going_on = find_run(log, running, false);
  if (going_on != NULL) going_on->goes_on = true;
  size_t done = 0;
  for (; done < log->call_count; ++done) {
    const bool is_same = shows_the_same(session, &log->calls[done], flags);
    session->running = running;  // the copy may be gone
    if (!is_same || !log->is_whole) break;
  }
  if (going_on != NULL) going_on->copy = NULL, going_on->goes_on = false;
  for (Run* run = log->runs; run != NULL; run = run->next) end_copy(run);
  // A rollback clears this one flag. The others may have been set since the last run began.
  db->flags = flags | (done == log->call_count ? db->flags & SQLITE_DeferFKs : 0);
  db->mTrace = tracing;
  return done == log->call_count && session->failure == SQLITE_OK &&
         !((session->has_failed_to_prepare || going_on != NULL) && session->has_other_schema);
}
