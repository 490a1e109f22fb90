// A program may give its own collation the name of one of SQLite's, so they are known by their functions.
#include <stdatomic.h>

#include "sqlite_rows/shim/shim.h"

typedef int (*Compare)(void*, int, const void*, int, const void*);

static const char* const names[] = {
    [ROWS_BINARY] = "BINARY", [ROWS_NOCASE] = "NOCASE", [ROWS_RTRIM] = "RTRIM"};
static _Atomic Compare own[ArraySize(names)];

void learn_own_collations(sqlite3* fresh) {
  for (int index = 0; index < ArraySize(names); ++index) {
    const CollSeq* const sequence = sqlite3FindCollSeq(fresh, SQLITE_UTF8, names[index], 0);
    if (sequence != NULL) own[index] = sequence->xCmp;
  }
}

bool find_collation(const CollSeq* sequence, RowsCollation* collation) {
  for (int index = 0; index < ArraySize(names); ++index) {
    *collation = index;
    if (sequence == NULL || sequence->xCmp == own[index]) return true;
  }
  return false;
}

const char way_round_collation[] =
    "leave it out of the index or key, or make the database with pages (file:NAME?vfs=wharf)";

// Otherwise the table would be made, and would refuse its first row.
void sqlite3EndTable(Parse* parse, Token* constraints, Token* end, u32 options, Select* select) {
  NATIVE(sqlite3EndTable)(parse, constraints, end, options, select);
  sqlite3* const db = parse->db;
  const Table* const table = parse->pNewTable;
  if (table == NULL || parse->nErr != 0 || db->init.busy || parse->eParseMode != PARSE_MODE_NORMAL) return;
  if (file_of(db->aDb[sqlite3SchemaToIndex(db, table->pSchema)].pBt) == NULL) return;
  for (const Index* index = table->pIndex; index != NULL; index = index->pNext) {
    for (int column = 0; column < index->nKeyCol; ++column) {
      RowsCollation collation = ROWS_BINARY;
      if (find_collation(sqlite3FindCollSeq(db, ENC(db), index->azColl[column], 0), &collation)) continue;
      sqlite3ErrorMsg(parse, "an index on rows cannot use the program's own collation %s; %s",
                      index->azColl[column], way_round_collation);
      return;
    }
  }
}
