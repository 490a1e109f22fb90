// The b-tree's calls on cursors.
//
// One of ours lies in SQLite's own structure, so that SQLite's calls for hints and mutexes serve it too.
#include "sqlite_rows/shim/shim.h"

enum { OVER_ROWS = 0x77 };  // in place of CURSOR_VALID and the like
enum { FEW_FIELDS = 16 };   // which need no allocation

// SQLite has a fake cursor, which is only the byte of its state.
static RowsCursor* rows_of(const BtCursor* cursor) {
  return *(const u8*)cursor == OVER_ROWS ? cursor->pKey : NULL;
}

static const RowsPosition* position(const BtCursor* cursor) {
  return (const RowsPosition*)cursor->aOverflow;
}

static bool is_on_row(const BtCursor* cursor) {
  return position(cursor)->place == ROWS_ON_ROW;
}

static RowsFile* file_under(const BtCursor* cursor) {
  return cursor->pBtree->pRows;
}

// ---- Opening ----

static int describe(RowsFile* file, const KeyInfo* info, RowsField* fields) {
  for (int index = 0; index < info->nAllField; ++index) {
    fields[index].is_descending = (info->aSortFlags[index] & KEYINFO_ORDER_DESC) != 0;
    if (!find_collation(info->aColl[index], &fields[index].collation) && index < info->nKeyField)
      return refuse(file, "an index on rows cannot use the program's own collation %s; %s",
                    info->aColl[index]->zName, way_round_collation);
  }
  return SQLITE_OK;
}

int sqlite3BtreeCursor(Btree* btree, Pgno tree, int write_flags, KeyInfo* info, BtCursor* cursor) {
  RowsFile* const file = file_of(btree);
  if (file == NULL) return NATIVE(sqlite3BtreeCursor)(btree, tree, write_flags, info, cursor);
  RowsField few[FEW_FIELDS];
  RowsField* const fields =
      info != NULL && info->nAllField > FEW_FIELDS ? sqlite3Malloc(info->nAllField * sizeof *fields) : few;
  RowsCursor* rows = NULL;
  int code = SQLITE_OK;
  if (info == NULL) {
    code = checked(file, rows_open_cursor(file->store, tree, NULL, write_flags, &rows));
  } else if ((code = fields != NULL ? describe(file, info, fields) : SQLITE_NOMEM_BKPT) == SQLITE_OK) {
    const RowsIndex index = {fields, info->nAllField, info->nKeyField};
    code = checked(file, rows_open_cursor(file->store, tree, &index, write_flags, &rows));
  }
  if (fields != few) sqlite3_free(fields);
  if (code != SQLITE_OK) return code;
  cursor->eState = OVER_ROWS;
  cursor->pKey = rows;
  cursor->aOverflow = (Pgno*)rows_position(rows);
  cursor->curFlags = 0;
  cursor->pBtree = btree;
  cursor->pgnoRoot = tree;
  cursor->pKeyInfo = info;
  return SQLITE_OK;
}

int sqlite3BtreeCloseCursor(BtCursor* cursor) {
  if (rows_of(cursor) == NULL) return NATIVE(sqlite3BtreeCloseCursor)(cursor);
  if (cursor->curFlags & BTCF_Incrblob)
    check_later(file_under(cursor), rows_store_patches(file_under(cursor)->store));
  rows_close_cursor(rows_of(cursor));
  sqlite3BtreeCursorZero(cursor);
  return SQLITE_OK;
}

// ---- Moving. To SQLite, a cursor in a gap is on the row before it ----

int sqlite3BtreeTableMoveto(BtCursor* cursor, i64 rowid, int bias, int* order) {
  if (rows_of(cursor) == NULL) return NATIVE(sqlite3BtreeTableMoveto)(cursor, rowid, bias, order);
  const int code = rows_seek_rowid(rows_of(cursor), rowid);
  *order = is_on_row(cursor) ? 0 : -1;
  return checked(file_under(cursor), code);
}

// The flags are tried in the order in which sqlite3VdbeRecordCompare tries them.
static RowsValue value_of(const Mem* cell) {
  if (cell->flags & (MEM_Int | MEM_IntReal)) return (RowsValue){.type = SQLITE_INTEGER, .integer = cell->u.i};
  if (cell->flags & MEM_Real) return (RowsValue){.type = SQLITE_FLOAT, .real = cell->u.r};
  if (cell->flags & MEM_Str) return (RowsValue){.type = SQLITE_TEXT, .bytes = cell->z, .size = cell->n};
  if (!(cell->flags & MEM_Blob)) return (RowsValue){.type = SQLITE_NULL};
  const size_t zeros = cell->flags & MEM_Zero ? cell->u.nZero : 0;
  return (RowsValue){.type = SQLITE_BLOB, .bytes = cell->z, .size = cell->n, .zeros = zeros};
}

int sqlite3BtreeIndexMoveto(BtCursor* cursor, UnpackedRecord* key, int* order) {
  if (rows_of(cursor) == NULL) return NATIVE(sqlite3BtreeIndexMoveto)(cursor, key, order);
  RowsValue few[FEW_FIELDS];
  RowsValue* const values = key->nField > FEW_FIELDS ? sqlite3Malloc(key->nField * sizeof *values) : few;
  if (values == NULL) return SQLITE_NOMEM_BKPT;
  for (int index = 0; index < key->nField; ++index) values[index] = value_of(&key->aMem[index]);
  // `default_rc` is how an entry that matches compares with the key.
  const RowsSeek seek = key->default_rc == 0  ? ROWS_SEEK_MATCH
                        : key->default_rc > 0 ? ROWS_SEEK_BEFORE
                                              : ROWS_SEEK_AFTER;
  const bool only_matches = seek != ROWS_SEEK_MATCH && sqlite3BtreeCursorHasHint(cursor, BTREE_SEEK_EQ);
  size_t compared = 0;
  const int code = rows_seek_key(rows_of(cursor), values, key->nField, seek, only_matches, &compared);
  if (values != few) sqlite3_free(values);
  if (code != SQLITE_OK) return checked(file_under(cursor), code);

  if (!is_on_row(cursor)) {
    *order = -1;
    key->eqSeen = only_matches;  // the next step finds a match, or nothing
  } else if (compared < key->nField) {
    *order = sqlite3VdbeRecordCompare((int)position(cursor)->record_size, position(cursor)->record, key);
  } else {
    *order = key->default_rc;  // NOLINT(bugprone-signed-char-misuse): it is a number
    key->eqSeen = 1;
  }
  return SQLITE_OK;
}

static int seek_edge(BtCursor* cursor, bool is_last, int* is_empty) {
  const int code = rows_seek_edge(rows_of(cursor), is_last);
  *is_empty = !is_on_row(cursor);
  return checked(file_under(cursor), code);
}

int sqlite3BtreeFirst(BtCursor* cursor, int* is_empty) {
  return rows_of(cursor) == NULL ? NATIVE(sqlite3BtreeFirst)(cursor, is_empty)
                                 : seek_edge(cursor, false, is_empty);
}

int sqlite3BtreeLast(BtCursor* cursor, int* is_empty) {
  return rows_of(cursor) == NULL ? NATIVE(sqlite3BtreeLast)(cursor, is_empty)
                                 : seek_edge(cursor, true, is_empty);
}

#if SQLITE_VERSION_NUMBER >= 3051000
int sqlite3BtreeIsEmpty(BtCursor* cursor, int* is_empty) {
  if (rows_of(cursor) == NULL) return NATIVE(sqlite3BtreeIsEmpty)(cursor, is_empty);
  *is_empty = 0;
  return is_on_row(cursor) && !position(cursor)->is_stale ? SQLITE_OK : seek_edge(cursor, false, is_empty);
}
#endif

static int step(BtCursor* cursor, bool is_backward) {
  const int code = rows_step(rows_of(cursor), is_backward);
  if (code != SQLITE_OK) return checked(file_under(cursor), code);
  return is_on_row(cursor) ? SQLITE_OK : SQLITE_DONE;
}

int sqlite3BtreeNext(BtCursor* cursor, int flags) {
  return rows_of(cursor) == NULL ? NATIVE(sqlite3BtreeNext)(cursor, flags) : step(cursor, false);
}

int sqlite3BtreePrevious(BtCursor* cursor, int flags) {
  return rows_of(cursor) == NULL ? NATIVE(sqlite3BtreePrevious)(cursor, flags) : step(cursor, true);
}

// SQLite asks this before it reads the row that a seek has left it on.
int sqlite3BtreeEof(BtCursor* cursor) {
  if (rows_of(cursor) == NULL) return NATIVE(sqlite3BtreeEof)(cursor);
  if (position(cursor)->place == ROWS_IN_GAP) check_later(file_under(cursor), rows_restore(rows_of(cursor)));
  return !is_on_row(cursor);
}

int sqlite3BtreeCursorIsValidNN(BtCursor* cursor) {
  return rows_of(cursor) == NULL ? NATIVE(sqlite3BtreeCursorIsValidNN)(cursor)
                                 : !sqlite3BtreeCursorHasMoved(cursor);
}

int sqlite3BtreeCursorHasMoved(BtCursor* cursor) {
  if (rows_of(cursor) == NULL) return NATIVE(sqlite3BtreeCursorHasMoved)(cursor);
  return !is_on_row(cursor) || position(cursor)->is_stale;
}

int sqlite3BtreeCursorRestore(BtCursor* cursor, int* is_elsewhere) {
  if (rows_of(cursor) == NULL) return NATIVE(sqlite3BtreeCursorRestore)(cursor, is_elsewhere);
  const int code = rows_restore(rows_of(cursor));
  *is_elsewhere = !is_on_row(cursor);
  return checked(file_under(cursor), code);
}

void sqlite3BtreeClearCursor(BtCursor* cursor) {
  rows_of(cursor) == NULL ? NATIVE(sqlite3BtreeClearCursor)(cursor) : rows_forget_place(rows_of(cursor));
}

// ---- Reading ----

i64 sqlite3BtreeIntegerKey(BtCursor* cursor) {
  return rows_of(cursor) == NULL ? NATIVE(sqlite3BtreeIntegerKey)(cursor) : position(cursor)->rowid;
}

#if SQLITE_VERSION_NUMBER >= 3046000
// SQLite tells a table's rows apart by it.
i64 sqlite3BtreeOffset(BtCursor* cursor) {
  return rows_of(cursor) == NULL ? NATIVE(sqlite3BtreeOffset)(cursor) : position(cursor)->rowid;
}
#endif

u32 sqlite3BtreePayloadSize(BtCursor* cursor) {
  return rows_of(cursor) == NULL ? NATIVE(sqlite3BtreePayloadSize)(cursor) : position(cursor)->record_size;
}

const void* sqlite3BtreePayloadFetch(BtCursor* cursor, u32* size) {
  if (rows_of(cursor) == NULL) return NATIVE(sqlite3BtreePayloadFetch)(cursor, size);
  *size = position(cursor)->record_size;
  return position(cursor)->record;
}

int sqlite3BtreePayload(BtCursor* cursor, u32 offset, u32 size, void* out) {
  if (rows_of(cursor) == NULL) return NATIVE(sqlite3BtreePayload)(cursor, offset, size, out);
  if ((u64)offset + size > position(cursor)->record_size) return SQLITE_CORRUPT_BKPT;
  if (size > 0) memcpy(out, position(cursor)->record + offset, size);
  return SQLITE_OK;
}

sqlite3_int64 sqlite3BtreeMaxRecordSize(BtCursor* cursor) {
  return rows_of(cursor) == NULL ? NATIVE(sqlite3BtreeMaxRecordSize)(cursor) : INT32_MAX;
}

int sqlite3BtreeCount(sqlite3* db, BtCursor* cursor, i64* count) {
  if (rows_of(cursor) == NULL) return NATIVE(sqlite3BtreeCount)(db, cursor, count);
  int64_t rows = 0;
  const int code = rows_count_tree(file_under(cursor)->store, cursor->pgnoRoot, &db->u1.isInterrupted, &rows);
  *count = rows;
  return checked(file_under(cursor), code);
}

// It is exact, for want of a quicker way. The cursor stays where it is.
i64 sqlite3BtreeRowCountEst(BtCursor* cursor) {
  if (rows_of(cursor) == NULL) return NATIVE(sqlite3BtreeRowCountEst)(cursor);
  int64_t count = 0;
  check_later(file_under(cursor), rows_count_tree(file_under(cursor)->store, cursor->pgnoRoot,
                                                  &cursor->pBtree->db->u1.isInterrupted, &count));
  return count;
}

// ---- Writing ----

int sqlite3BtreeTransferRow(BtCursor* to, BtCursor* from, i64 rowid) {
  if (rows_of(to) == NULL && rows_of(from) == NULL) return NATIVE(sqlite3BtreeTransferRow)(to, from, rowid);
  RowsSession* const session = to->pBtree->db->pRows;
  sqlite3_free(session->moving_row);
  session->moving_size = sqlite3BtreePayloadSize(from);
  session->moving_row =
      sqlite3MallocZero((u64)session->moving_size + 18);  // SQLite's comparisons read that far past it
  if (session->moving_row == NULL) return SQLITE_NOMEM_BKPT;
  const int code = sqlite3BtreePayload(from, 0, session->moving_size, session->moving_row);
  if (code != SQLITE_OK) sqlite3_free(session->moving_row), session->moving_row = NULL;
  return code;
}

static int insert_moving_row(RowsSession* session, BtCursor* cursor, i64 rowid, int flags) {
  void* const record = session->moving_row;
  session->moving_row = NULL;
  const BtreePayload row =
      cursor->pKeyInfo != NULL
          ? (BtreePayload){.pKey = record, .nKey = session->moving_size}
          : (BtreePayload){.nKey = rowid, .pData = record, .nData = (int)session->moving_size};
  const int code = sqlite3BtreeInsert(cursor, &row, flags & ~BTREE_PREFORMAT, 0);
  sqlite3_free(record);
  return code;
}

int sqlite3BtreeInsert(BtCursor* cursor, const BtreePayload* row, int flags, int seek_result) {
  RowsSession* const session = cursor->pBtree->db->pRows;
  if ((flags & BTREE_PREFORMAT) && session != NULL && session->moving_row != NULL)
    return insert_moving_row(session, cursor, row->nKey, flags);
  RowsCursor* const rows = rows_of(cursor);
  if (rows == NULL) return NATIVE(sqlite3BtreeInsert)(cursor, row, flags, seek_result);
  const int noted = before_insert(cursor, row->nKey);
  if (noted != SQLITE_OK) return noted;
  return checked(file_under(cursor), cursor->pKeyInfo != NULL
                                         ? rows_put_entry(rows, row->pKey, row->nKey)
                                         : rows_put_row(rows, row->nKey, row->pData, row->nData, row->nZero));
}

int sqlite3BtreeDelete(BtCursor* cursor, u8 flags) {
  if (rows_of(cursor) == NULL) return NATIVE(sqlite3BtreeDelete)(cursor, flags);
  return checked(file_under(cursor), rows_erase(rows_of(cursor)));
}

int sqlite3BtreeClearTableOfCursor(BtCursor* cursor) {
  return sqlite3BtreeClearTable(cursor->pBtree, (int)cursor->pgnoRoot, NULL);
}

void sqlite3BtreeCursorPin(BtCursor* cursor) {
  rows_of(cursor) == NULL ? NATIVE(sqlite3BtreeCursorPin)(cursor) : rows_pin(rows_of(cursor), true);
}

void sqlite3BtreeCursorUnpin(BtCursor* cursor) {
  rows_of(cursor) == NULL ? NATIVE(sqlite3BtreeCursorUnpin)(cursor) : rows_pin(rows_of(cursor), false);
}

// ---- Blobs ----

void sqlite3BtreeIncrblobCursor(BtCursor* cursor) {
  cursor->curFlags |= BTCF_Incrblob;
  rows_of(cursor) == NULL ? NATIVE(sqlite3BtreeIncrblobCursor)(cursor) : rows_serve_blob(rows_of(cursor));
}

int sqlite3BtreePayloadChecked(BtCursor* cursor, u32 offset, u32 size, void* out) {
  if (rows_of(cursor) == NULL) return NATIVE(sqlite3BtreePayloadChecked)(cursor, offset, size, out);
  const int code = sqlite3BtreeCursorHasMoved(cursor) ? rows_restore(rows_of(cursor)) : SQLITE_OK;
  if (code != SQLITE_OK) return checked(file_under(cursor), code);
  return is_on_row(cursor) ? sqlite3BtreePayload(cursor, offset, size, out) : SQLITE_ABORT;
}

int sqlite3BtreePutData(BtCursor* cursor, u32 offset, u32 size, void* bytes) {
  if (rows_of(cursor) == NULL) return NATIVE(sqlite3BtreePutData)(cursor, offset, size, bytes);
  return checked(file_under(cursor), rows_patch(rows_of(cursor), offset, bytes, size));
}
