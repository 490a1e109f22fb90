// What a statement means depends on the connection that prepares it. A replay puts back only the flags, so it is given up once the
// program has changed anything else there.
#include "sqlite_rows/shim/shim.h"

// It has only tables, and needs SQLite's other headers first.
#include "pragma.h"

static void note_new_settings(sqlite3* db) {
  if (db->pRows == NULL) return;
  log_spoil(db->pRows->log);
  ++db->pRows->writes;
}

// Every way to define or replace one comes through these two.
FuncDef* sqlite3FindFunction(sqlite3* db, const char* name, int argument_count, u8 encoding, u8 creates) {
  if (creates) note_new_settings(db);
  return NATIVE(sqlite3FindFunction)(db, name, argument_count, encoding, creates);
}

CollSeq* sqlite3FindCollSeq(sqlite3* db, u8 encoding, const char* name, int creates) {
  if (creates) note_new_settings(db);
  return NATIVE(sqlite3FindCollSeq)(db, encoding, name, creates);
}

int sqlite3_limit(sqlite3* db, int which, int limit) {
  const int before = NATIVE(sqlite3_limit)(db, which, limit);
  if (limit < 0 || limit == before) return before;
  sqlite3_mutex_enter(db->mutex);
  note_new_settings(db);
  sqlite3_mutex_leave(db->mutex);
  return before;
}

// ---- Pragmas ----

// With a value, such a one looks something up, sets a flag, or writes as any statement does. So may one that is not SQLite's.
static bool keeps_settings(const char* name) {
  for (const PragmaName* pragma = aPragmaName; pragma < aPragmaName + ArraySize(aPragmaName); ++pragma) {
    if (sqlite3StrICmp(name, pragma->zName) != 0) continue;
    return (pragma->mPragFlg & PragFlg_Result1) != 0 || pragma->ePragTyp == PragTyp_FLAG ||
           pragma->ePragTyp == PragTyp_HEADER_VALUE;
  }
  return true;
}

// Most take effect here, as they are prepared.
void sqlite3Pragma(Parse* parse, Token* first, Token* second, Token* value, int is_negative) {
  sqlite3* const db = parse->db;
  if (db->pRows != NULL && value != NULL) {
    char* const name = sqlite3NameFromToken(db, second->n > 0 ? second : first);
    const bool sets = name == NULL || !keeps_settings(name);
    sqlite3DbFree(db, name);
    if (sets) note_new_settings(db);
    if (sets && is_in_replay(db->pRows)) return sqlite3ErrorMsg(parse, "this pragma cannot be replayed");
  }
  if (db->pRows != NULL) db->pRows->is_pragma_for_all = second->n == 0;
  NATIVE(sqlite3Pragma)(parse, first, second, value, is_negative);
}

// ---- The authorizer ----

typedef struct Authorizer {
  sqlite3_xauth ask;
  void* context;
  bool has_ignored;
} Authorizer;

static int ask_and_note(void* context, int action, const char* first, const char* second, const char* schema,
                        const char* trigger) {
  Authorizer* const authorizer = context;
  const int answer = authorizer->ask(authorizer->context, action, first, second, schema, trigger);
  authorizer->has_ignored = authorizer->has_ignored || answer == SQLITE_IGNORE;
  return answer;
}

int parse_watching_authorizer(Parse* parse, const char* sql) {
  sqlite3* const db = parse->db;
  if (db->xAuth == NULL) return NATIVE(sqlite3RunParser)(parse, sql);
  Authorizer authorizer = {db->xAuth, db->pAuthArg, false};
  db->xAuth = ask_and_note, db->pAuthArg = &authorizer;
  const int errors = NATIVE(sqlite3RunParser)(parse, sql);
  if (db->pAuthArg == &authorizer) db->xAuth = authorizer.ask, db->pAuthArg = authorizer.context;
  if (authorizer.has_ignored && parse->pVdbe != NULL) note_ignored_part(parse->pVdbe);
  return errors;
}
