// The pragmas that a file with rows answers for itself. SQLite asks as it prepares each.
#include "sqlite_rows/shim/shim.h"

static bool is_word(const char* text, const char* word) {
  return text != NULL && sqlite3StrICmp(text, word) == 0;
}

// `words[0]` takes the answer, or the cause of the error.
static int answer_with(char** words, int code, char* text) {
  words[0] = text;
  return text != NULL ? code : SQLITE_NOMEM_BKPT;
}

// For an answer that has been compiled. SQLite takes the text for the column's name, and for a row that is never reached.
static int end_program(RowsFile* file, char** words) {
  sqlite3VdbeAddOp0(sqlite3GetVdbe(file->session->db->pParse), OP_Halt);
  return answer_with(words, SQLITE_OK, sqlite3_mprintf("%s", words[1]));
}

static void set_others_journal_mode(sqlite3* db, int mode) {
  Vdbe* const program = sqlite3GetVdbe(db->pParse);
  enum { UNUSED = 2 };  // a register, which SQLite has set aside for every pragma
  for (int schema = 1; schema < db->nDb; ++schema) {
    RowsFile* const other = file_of(db->aDb[schema].pBt);
    if (other != NULL) other->journal_mode = sqlite3JournalModename(mode);
    if (other != NULL || db->aDb[schema].pBt == NULL) continue;
    sqlite3VdbeUsesBtree(program, schema);
    sqlite3VdbeAddOp3(program, OP_JournalMode, schema, UNUSED, mode);
  }
}

// Programs set it by habit, and some check the answer. SQLite takes the first mode that the value abbreviates.
static int answer_journal_mode(RowsFile* file, char** words) {
  const char* const value = words[2];
  const char* mode = NULL;
  for (int index = 0; value != NULL && (mode = sqlite3JournalModename(index)) != NULL; ++index) {
    if (sqlite3StrNICmp(value, mode, sqlite3Strlen30(value)) != 0) continue;
    file->journal_mode = mode;
    if (file->session->is_pragma_for_all) set_others_journal_mode(file->session->db, index);
    break;
  }
  return answer_with(words, SQLITE_OK, sqlite3_mprintf("%s", file->journal_mode));
}

// It is stored by the statement as it runs, so it is part of any transaction that is open.
static int compile_writers(RowsFile* file, char** words) {
  static const char* const settings[] = {"default", "many"};
  const char* const value = words[2];
  if (value != NULL && !is_word(value, settings[0]) && !is_word(value, settings[1]))
    return answer_with(words, SQLITE_ERROR,
                       sqlite3_mprintf("wharf_writers is default or many, and not %Q", value));
  sqlite3* const db = file->session->db;
  Vdbe* const program = sqlite3GetVdbe(db->pParse);
  int schema = 0;
  while (db->aDb[schema].pBt != file->btree) ++schema;
  enum { STORED = 2, RESULT = 1 };  // registers, which SQLite has set aside for every pragma
  sqlite3VdbeUsesBtree(program, schema);
  sqlite3VdbeAddOp2(program, OP_Transaction, schema, value != NULL);
  if (value != NULL)
    sqlite3VdbeAddOp3(program, OP_SetCookie, schema, ROWS_META_MANY_WRITERS, is_word(value, settings[1]));
  sqlite3VdbeAddOp3(program, OP_ReadCookie, schema, STORED, ROWS_META_MANY_WRITERS);
  sqlite3VdbeLoadString(program, RESULT, settings[0]);
  const int if_default = sqlite3VdbeAddOp1(program, OP_IfNot, STORED);
  sqlite3VdbeLoadString(program, RESULT, settings[1]);
  sqlite3VdbeJumpHere(program, if_default);
  if (value == NULL) sqlite3VdbeAddOp2(program, OP_ResultRow, RESULT, 1);
  return end_program(file, words);
}

static int answer_number(RowsFile* file, char** words, i64 number) {
  Vdbe* const program = sqlite3GetVdbe(file->session->db->pParse);
  sqlite3VdbeAddOp4Dup8(program, OP_Int64, 0, 1, 0, (const u8*)&number, P4_INT64);
  sqlite3VdbeAddOp2(program, OP_ResultRow, 1, 1);
  return end_program(file, words);
}

// The b-tree under the rows takes it too, since files that are attached later get the main one's.
static int answer_secure_delete(RowsFile* file, char** words) {
  const sqlite3* const db = file->session->db;
  const char* const value = words[2];
  for (int schema = 0; value != NULL && file->session->is_pragma_for_all && schema < db->nDb; ++schema)
    sqlite3BtreeSecureDelete(db->aDb[schema].pBt, is_word(value, "fast") ? 2 : sqlite3GetBoolean(value, 0));
  return answer_number(file, words, 0);
}

// Programs multiply it by the page size, to learn how large the file is.
static int answer_page_count(RowsFile* file, char** words) {
  i64 size = 0;
  const int code = sqlite3OsFileSize(sqlite3PagerFile(sqlite3BtreePager(file->btree)), &size);
  return code != SQLITE_OK ? code : answer_number(file, words, size / sqlite3BtreeGetPageSize(file->btree));
}

int answer_pragma(void* context, char** words) {
  RowsFile* const file = context;
  RowsSession* const session = file->session;
  const char* const name = words[1];
  const char* const value = words[2];
  if (session->db->pParse == NULL) return SQLITE_NOTFOUND;  // the program made this file control itself

  if (is_word(name, "journal_mode")) return answer_journal_mode(file, words);
  if (is_word(name, "wharf_writers")) return compile_writers(file, words);
  if (is_word(name, "wharf_replays")) return answer_number(file, words, (i64)session->replays);
  if (is_word(name, "wharf_version"))
    return answer_with(words, SQLITE_OK, sqlite3_mprintf("%s", WHARF_VERSION));
  if (is_word(name, "page_count")) return answer_page_count(file, words);
  // Neither would be true: others are not locked out, and the file keeps old versions until it is compacted.
  if (is_word(name, "locking_mode")) return answer_with(words, SQLITE_OK, sqlite3_mprintf("normal"));
  if (is_word(name, "secure_delete")) return answer_secure_delete(file, words);
  if (is_word(name, "max_page_count") && value != NULL)
    return answer_with(
        words, SQLITE_ERROR,
        sqlite3_mprintf("a database with rows has no pages to count; limit its size with a disk quota"));
  return SQLITE_NOTFOUND;
}
