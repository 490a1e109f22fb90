// Where the VM chooses a rowid, or uses sqlite_sequence. prepare-source.sh has it call the two functions that
// begin with rows_, and has AUTOINCREMENT mark its own cursors as for a bulk load, which no other cursor on a table is.
#include "sqlite_rows/shim/shim.h"

static bool is_autoincrements(const BtCursor* cursor) {
  return (cursor->hints & BTREE_BULKLOAD) != 0 && cursor->pKeyInfo == NULL;
}

// Null for SQLite's own b-tree.
static RowsFile* file_below(const BtCursor* cursor) {
  return file_of(cursor->pBtree);
}

// The VM calls this as it opens each cursor.
void sqlite3BtreeCursorHintFlags(BtCursor* cursor, unsigned hints) {
  NATIVE(sqlite3BtreeCursorHintFlags)(cursor, hints);
  RowsFile* const file = file_below(cursor);
  RowsSession* const session = cursor->pBtree != NULL ? cursor->pBtree->db->pRows : NULL;
  if (session != NULL && is_autoincrements(cursor)) session->sequence_file = file;
  if (file == NULL) return;
  const Schema* const schema = file->btree->pBt->pSchema;
  if (schema != NULL && schema->pSeqTab != NULL) file->sequence_tree = schema->pSeqTab->tnum;
  if (is_autoincrements(cursor)) file->sequence_tree = cursor->pgnoRoot;
  if (cursor->pgnoRoot == file->sequence_tree)
    check_later(file, rows_open_sequences(file->store, cursor->pgnoRoot, is_autoincrements(cursor)));
}

int before_insert(BtCursor* cursor, i64 rowid) {
  RowsFile* const file = file_below(cursor);
  return is_autoincrements(cursor) ? checked(file, rows_note_sequence_write(file->store, rowid)) : SQLITE_OK;
}

// For each row that is inserted into a table with AUTOINCREMENT.
int rows_note_autoincrement(sqlite3* db, i64 rowid) {
  RowsFile* const file = db->pRows != NULL ? db->pRows->sequence_file : NULL;
  return file != NULL ? checked(file, rows_note_use_of_id(file->store, rowid)) : SQLITE_OK;
}

// False leaves it to SQLite.
int rows_choose_rowid(Vdbe* statement, const Op* op, BtCursor* cursor, i64* rowid, int* code) {
  RowsFile* const file = file_below(cursor);
  if (file == NULL) return false;
  Mem* floor = NULL;
  if (op->p3 != 0) {
    const VdbeFrame* root = statement->pFrame;
    while (root != NULL && root->pParent != NULL) root = root->pParent;
    floor = &(root != NULL ? root->aMem : statement->aMem)[op->p3];
    sqlite3VdbeMemIntegerify(floor);
  }
  int64_t chosen = 0;
  int has_chosen = false;
  const int64_t least = floor != NULL ? floor->u.i : 0;
  const char* const name = floor != NULL ? floor[-1].z : NULL;  // the register before it
  *code = checked(file, rows_next_rowid(file->store, cursor->pgnoRoot, floor != NULL ? &least : NULL, name,
                                        &chosen, &has_chosen));
  if (*code != SQLITE_OK || !has_chosen) return *code != SQLITE_OK;
  *rowid = chosen;
  if (floor != NULL) floor->u.i = MAX(least, chosen);  // a replay may get an id that others have passed since
  return true;
}
