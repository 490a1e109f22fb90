// The rows of a single statement with RETURNING. SQLite shows them and then commits, perhaps in a reset, whose result programs ignore.
// Here its first step runs it to its end, so it can be replayed, and its rows are durable before the first is shown.
#include "sqlite_rows/shim/shim.h"

struct RowsResult {
  size_t count, room;  // in cells
  size_t shown;
  Mem cells[];
};

bool returns_rows(const Vdbe* statement) {
  if (statement->db->flags & SQLITE_CountRows) return false;  // that row comes before any error
  return statement->changeCntOn && !statement->readOnly && statement->nResColumn > 0 && !statement->explain;
}

void drop_result(Vdbe* statement) {
  RowsResult* const result = statement->rowsResult;
  if (result == NULL) return;
  for (size_t index = 0; index < result->count; ++index) sqlite3VdbeMemRelease(&result->cells[index]);
  if (result->shown > 0) statement->pResultSet = NULL;
  sqlite3_free(result);
  statement->rowsResult = NULL;
}

static bool keep_row(Vdbe* statement) {
  RowsResult* result = statement->rowsResult;
  const size_t count = result != NULL ? result->count : 0;
  if (result == NULL || count + statement->nResColumn > result->room) {
    const size_t room = 2 * count + statement->nResColumn;
    if ((result = sqlite3_realloc64(result, sizeof *result + room * sizeof(Mem))) == NULL) return false;
    result->count = count, result->room = room, result->shown = 0;
    statement->rowsResult = result;
  }
  for (int column = 0; column < statement->nResColumn; ++column) {
    Mem* const cell = &result->cells[result->count++];
    sqlite3VdbeMemInit(cell, statement->db, MEM_Null);
    if (sqlite3VdbeMemCopy(cell, &statement->pResultSet[column]) != SQLITE_OK) return false;
  }
  return true;
}

int step_to_end(RowsSession* session, Vdbe* statement) {
  drop_result(statement);
  int code = SQLITE_OK;
  while ((code = NATIVE(sqlite3_step)((sqlite3_stmt*)statement)) == SQLITE_ROW) {
    if (!keep_row(statement)) session->failure = SQLITE_NOMEM_BKPT;  // so it does not commit
  }
  return code;
}

int show_next_row(Vdbe* statement) {
  RowsResult* const result = statement->rowsResult;
  if (result->shown == result->count) return drop_result(statement), statement->db->errCode = SQLITE_DONE;
  statement->pResultSet = &result->cells[result->shown];
  result->shown += statement->nResColumn;
  return statement->db->errCode = SQLITE_ROW;
}

// Python takes a statement that is not busy for one that it may use again.
int sqlite3_stmt_busy(sqlite3_stmt* statement) {
  return NATIVE(sqlite3_stmt_busy)(statement) ||
         (statement != NULL && ((Vdbe*)statement)->rowsResult != NULL);
}
