// Copies a database tree by tree, whichever of the two has rows. It parses no more SQL than a query would, so it needs none of
// the program's functions, and it keeps every rowid.
#include "sqlite_rows/shim/shim.h"

enum {
  ROOT_COLUMN = 3,
  ROWS_PER_PROGRESS = 1000,
  PADDING = 18
};  // SQLite's comparisons read that far past a record

typedef struct Copy {
  Btree* to;
  Btree* from;
  u8* record;  // the last that was read
  u32 size;
  u64 capacity;
  u64 rows;
} Copy;

const Db* database_of(const Btree* btree) {
  const Db* database = btree->db->aDb;
  while (database->pBt != btree) ++database;
  return database;
}

static int open_cursor(Btree* btree, Pgno tree, bool writes, KeyInfo* info, BtCursor** cursor) {
  *cursor = sqlite3MallocZero(sqlite3BtreeCursorSize());
  if (*cursor == NULL) return SQLITE_NOMEM_BKPT;
  return sqlite3BtreeCursor(btree, tree, writes ? BTREE_WRCSR : 0, info, *cursor);
}

static void close_cursor(BtCursor* cursor) {
  if (cursor != NULL) sqlite3BtreeCloseCursor(cursor);
  sqlite3_free(cursor);
}

static int read_record(Copy* copy, BtCursor* cursor) {
  const sqlite3* const db = copy->from->db;
  if (++copy->rows % ROWS_PER_PROGRESS == 0 &&
      (AtomicLoad(&db->u1.isInterrupted) || (db->xProgress != NULL && db->xProgress(db->pProgressArg) != 0)))
    return SQLITE_INTERRUPT;
  copy->size = sqlite3BtreePayloadSize(cursor);
  if (copy->capacity < (u64)copy->size + PADDING) {
    sqlite3_free(copy->record);
    copy->record = sqlite3Malloc((u64)copy->size + PADDING);
    copy->capacity = copy->record != NULL ? (u64)copy->size + PADDING : 0;
    if (copy->record == NULL) return SQLITE_NOMEM_BKPT;
  }
  memset(copy->record + copy->size, 0, PADDING);
  return sqlite3BtreePayload(cursor, 0, copy->size, copy->record);
}

typedef int (*Visit)(Copy* copy, BtCursor* cursor, void* context);

static int visit_records(Copy* copy, Btree* btree, Pgno tree, KeyInfo* info, Visit visit, void* context) {
  BtCursor* cursor = NULL;
  int is_empty = 0;
  int code = open_cursor(btree, tree, false, info, &cursor);
  if (code == SQLITE_OK) code = sqlite3BtreeFirst(cursor, &is_empty);
  while (code == SQLITE_OK && !is_empty) {
    code = read_record(copy, cursor);
    if (code == SQLITE_OK) code = visit(copy, cursor, context);
    if (code == SQLITE_OK) code = sqlite3BtreeNext(cursor, 0);
  }
  close_cursor(cursor);
  return code == SQLITE_DONE ? SQLITE_OK : code;
}

static int append(Copy* copy, BtCursor* from, void* to) {
  const BtreePayload row = from->pKeyInfo != NULL ? (BtreePayload){.pKey = copy->record, .nKey = copy->size}
                                                  : (BtreePayload){.nKey = sqlite3BtreeIntegerKey(from),
                                                                   .pData = copy->record,
                                                                   .nData = (int)copy->size};
  return sqlite3BtreeInsert(to, &row, BTREE_APPEND, 0);
}

// ---- The rows of sqlite_schema ----

typedef struct Root {
  Pgno tree;  // 0 if the row has none
  u32 type_at, value_at, value_size;
} Root;

static int find_root(const Copy* copy, Root* root) {
  u32 header_size = 0, type = 0;
  u64 type_at = getVarint32(copy->record, header_size), value_at = header_size;
  for (int column = 0;; ++column) {
    if (type_at >= header_size || header_size > copy->size) return SQLITE_CORRUPT_BKPT;
    const u8 type_size = getVarint32(copy->record + type_at, type);
    if (value_at + sqlite3VdbeSerialTypeLen(type) > copy->size) return SQLITE_CORRUPT_BKPT;
    if (column == ROOT_COLUMN && type_size != 1) return SQLITE_CORRUPT_BKPT;
    if (column == ROOT_COLUMN) break;
    type_at += type_size;
    value_at += sqlite3VdbeSerialTypeLen(type);
  }
  Mem value = {.enc = SQLITE_UTF8};
  sqlite3VdbeSerialGet(copy->record + value_at, type, &value);
  *root = (Root){(Pgno)sqlite3VdbeIntValue(&value), type_at, value_at, sqlite3VdbeSerialTypeLen(type)};
  return SQLITE_OK;
}

// The padding has room for it.
static void replace_root(Copy* copy, const Root* root, Pgno tree) {
  enum { TYPE = 4, SIZE = 4 };
  u8* const value = copy->record + root->value_at;
  memmove(value + SIZE, value + root->value_size, copy->size - root->value_at - root->value_size);
  sqlite3Put4byte(value, tree);
  copy->record[root->type_at] = TYPE;
  copy->size += SIZE - root->value_size;
}

// ---- Emptying the destination ----

typedef struct Trees {
  Pgno* numbers;
  size_t count;
} Trees;

static int note_tree(Copy* copy, BtCursor* cursor, void* context) {
  UNUSED_PARAMETER(cursor);
  Trees* const trees = context;
  Root root = {0};
  const int code = find_root(copy, &root);
  if (code != SQLITE_OK || root.tree == 0) return code;
  Pgno* const numbers = sqlite3Realloc(trees->numbers, (trees->count + 1) * sizeof(Pgno));
  if (numbers == NULL) return SQLITE_NOMEM_BKPT;
  trees->numbers = numbers;
  numbers[trees->count++] = root.tree;
  return SQLITE_OK;
}

static int by_falling_number(const void* left, const void* right) {
  return (*(const Pgno*)left < *(const Pgno*)right) - (*(const Pgno*)left > *(const Pgno*)right);
}

// With auto_vacuum, a drop renumbers the last tree. So the last goes first.
static int drop_everything(Copy* copy) {
  Trees trees = {0};
  int code = visit_records(copy, copy->to, SCHEMA_ROOT, NULL, note_tree, &trees);
  if (trees.count > 0) qsort(trees.numbers, trees.count, sizeof(Pgno), by_falling_number);
  for (size_t index = 0; code == SQLITE_OK && index < trees.count; ++index) {
    int moved = 0;
    code = sqlite3BtreeDropTable(copy->to, (int)trees.numbers[index], &moved);
  }
  sqlite3_free(trees.numbers);
  return code != SQLITE_OK ? code : sqlite3BtreeClearTable(copy->to, SCHEMA_ROOT, NULL);
}

// ---- Copying ----

// Null for a table with rowids.
static int describe(Copy* copy, Pgno tree, KeyInfo** info) {
  sqlite3* const db = copy->from->db;
  const Schema* const schema = database_of(copy->from)->pSchema;
  for (HashElem* each = sqliteHashFirst(&schema->idxHash); each != NULL; each = sqliteHashNext(each)) {
    Index* const index = sqliteHashData(each);
    if (index->tnum != tree) continue;
    Parse parse;
    sqlite3ParseObjectInit(&parse, db);
    *info = sqlite3KeyInfoOfIndex(&parse, index);
    const int code = *info != NULL ? SQLITE_OK
                     : db->mallocFailed
                         ? SQLITE_NOMEM_BKPT
                         : refuse(file_of(copy->to) != NULL ? file_of(copy->to) : file_of(copy->from),
                                  "%s, in index %s; %s", parse.zErrMsg, index->zName, way_round_collation);
    sqlite3DbFree(db, parse.zErrMsg);
    sqlite3ParseObjectReset(&parse);
    return code;
  }
  for (HashElem* each = sqliteHashFirst(&schema->tblHash); each != NULL; each = sqliteHashNext(each)) {
    if (((Table*)sqliteHashData(each))->tnum == tree) return SQLITE_OK;
  }
  return SQLITE_CORRUPT_BKPT;  // the loaded schema lacks it, as after an edit with writable_schema
}

static int copy_object(Copy* copy, BtCursor* from, void* unused) {
  UNUSED_PARAMETER(unused);
  Root root = {0};
  Pgno tree = 0;
  KeyInfo* info = NULL;
  int code = find_root(copy, &root);
  if (code == SQLITE_OK && root.tree != 0) code = describe(copy, root.tree, &info);
  if (code == SQLITE_OK && root.tree != 0)
    code = sqlite3BtreeCreateTable(copy->to, &tree, info != NULL ? BTREE_BLOBKEY : BTREE_INTKEY);
  if (code == SQLITE_OK && root.tree != 0) replace_root(copy, &root, tree);

  BtCursor *schema = NULL, *rows = NULL;
  if (code == SQLITE_OK) code = open_cursor(copy->to, SCHEMA_ROOT, true, NULL, &schema);
  if (code == SQLITE_OK) code = append(copy, from, schema);
  close_cursor(schema);
  if (code == SQLITE_OK && tree != 0) code = open_cursor(copy->to, tree, true, info, &rows);
  if (code == SQLITE_OK && tree != 0) code = visit_records(copy, copy->from, root.tree, info, append, rows);
  close_cursor(rows);
  sqlite3KeyInfoUnref(info);
  return code;
}

static int copy_header(const Copy* copy) {
  static const int kept[] = {BTREE_FILE_FORMAT, BTREE_DEFAULT_CACHE_SIZE, BTREE_TEXT_ENCODING,
                             BTREE_USER_VERSION, BTREE_APPLICATION_ID};
  u32 value = 0;
  sqlite3BtreeGetMeta(copy->to, BTREE_SCHEMA_VERSION, &value);
  int code = sqlite3BtreeUpdateMeta(copy->to, BTREE_SCHEMA_VERSION, value + 1);
  for (int index = 0; code == SQLITE_OK && index < ArraySize(kept); ++index) {
    sqlite3BtreeGetMeta(copy->from, kept[index], &value);
    code = sqlite3BtreeUpdateMeta(copy->to, kept[index], value);
  }
  return code;
}

int copy_trees(Btree* to, Btree* from) {
  Copy copy = {.to = to, .from = from};
  int code = drop_everything(&copy);
  if (code == SQLITE_OK) code = copy_header(&copy);
  if (code == SQLITE_OK) code = visit_records(&copy, from, SCHEMA_ROOT, NULL, copy_object, NULL);
  sqlite3_free(copy.record);
  return code;
}
