// A connection's state, and the causes of its failures.
#include "sqlite_rows/shim/shim.h"

extern const sqlite3_api_routines sqlite3Apis;

int sqlite3_os_init(void) {
  const int code = NATIVE(sqlite3_os_init)();
  return code != SQLITE_OK ? code : rows_install(&sqlite3Apis);
}

RowsSession* session_join(sqlite3* db) {
  if (db->pRows == NULL) {
    RowsSession* const session = sqlite3MallocZero(sizeof *session);
    RowsLog* const log = session != NULL ? log_create() : NULL;
    if (log == NULL) return sqlite3_free(session), NULL;
    session->db = db;
    session->log = log;
    db->pRows = session;
  }
  ++db->pRows->references;
  return db->pRows;
}

void session_leave(RowsSession* session) {
  if (--session->references > 0) return;
  session->db->pRows = NULL;
  log_destroy(session->log);
  sqlite3_free(session->cause);
  sqlite3_free(session->doom_message);
  sqlite3_free(session->outer_savepoint);
  sqlite3_free(session->moving_row);
  sqlite3_free(session);
}

RowsFile* file_of(Btree* btree) {
  return btree != NULL ? btree->pRows : NULL;
}

// SQLite's tests open a b-tree on a connection that has no databases.
bool is_main(const RowsFile* file) {
  return file->session->db->nDb > 0 && file->btree == file->session->db->aDb[0].pBt;
}

static int note_cause(RowsSession* session, int code, char* cause) {
  const bool is_refusal = code == ROWS_REFUSED;
  if (is_refusal) code = SQLITE_ERROR;
  if (session->failure != SQLITE_OK) return sqlite3_free(cause), code;  // the first cause stands
  sqlite3_free(session->cause);
  session->cause = cause;
  session->cause_code = code;
  if (is_refusal) session->failure = code;
  return code;
}

// Programs look for SQLite's own words, so a cause comes after them. Some compare the whole message for a lock.
int checked(RowsFile* file, int code) {
  if (code == SQLITE_OK) return code;
  const char* const cause = rows_message(file->store);
  char* message = NULL;
  if (code == ROWS_REFUSED) {
    message = sqlite3_mprintf("%s", cause);
  } else if (cause[0] != '\0' && (code & 0xff) != SQLITE_BUSY) {
    message = sqlite3_mprintf("%s: %s", sqlite3ErrStr(code), cause);
  }
  return note_cause(file->session, code, message);
}

void check_later(RowsFile* file, int code) {
  code = checked(file, code);
  if (file->session->failure == SQLITE_OK) file->session->failure = code;
}

int refuse(RowsFile* file, const char* format, ...) {
  va_list arguments;
  va_start(arguments, format);
  char* const cause = sqlite3_vmprintf(format, arguments);
  va_end(arguments);
  return note_cause(file->session, ROWS_REFUSED, cause);
}
