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
