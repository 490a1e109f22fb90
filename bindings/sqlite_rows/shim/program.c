// What a statement's bytecode tells of it.
#include "sqlite_rows/shim/shim.h"

// Its triggers' too.
static bool has_op(const Vdbe* statement, bool (*fits)(const Op*)) {
  if (statement->explain) return false;
  for (int index = 0; index < statement->nOp; ++index) {
    if (fits(&statement->aOp[index])) return true;
  }
  for (const SubProgram* trigger = statement->pProgram; trigger != NULL; trigger = trigger->pNext) {
    for (int index = 0; index < trigger->nOp; ++index) {
      if (fits(&trigger->aOp[index])) return true;
    }
  }
  return false;
}

static bool controls(const Op* op) {
  return op->opcode == OP_AutoCommit || op->opcode == OP_Savepoint;
}

bool is_transaction_control(const Vdbe* statement) {
  return has_op(statement, controls);
}

static bool begins(const Op* op) {
  return op->opcode == OP_AutoCommit && op->p1 == 0;
}

bool is_begin(const Vdbe* statement) {
  return has_op(statement, begins);
}

static bool sets_cookie(const Op* op) {
  return op->opcode == OP_SetCookie && op->p1 == 0;
}

bool changes_schema(const Vdbe* statement) {
  return has_op(statement, sets_cookie);
}

bool rolls_all_back(const Vdbe* statement, const char* outer_savepoint) {
  for (const Op* op = statement->aOp; !statement->explain && op < statement->aOp + statement->nOp; ++op) {
    if (op->opcode == OP_AutoCommit) return op->p2 != 0;
    if (op->opcode == OP_Savepoint)
      return op->p1 == SAVEPOINT_ROLLBACK && outer_savepoint != NULL &&
             sqlite3StrICmp(op->p4.z, outer_savepoint) == 0;
  }
  return false;
}

static const char* module_of(const Op* op) {
  return op->p4type == P4_VTAB && op->p4.pVtab != NULL ? op->p4.pVtab->pMod->zName : NULL;
}

// Those of SQLite's modules that keep all they have in tables, or only compute.
static bool is_harmless_module(const char* name) {
  static const char* const names[] = {"fts3",      "fts4",      "fts5",  "fts5vocab",
                                      "json_each", "json_tree", "rtree", "rtree_i32"};
  for (int index = 0; index < ArraySize(names); ++index) {
    if (sqlite3StrICmp(name, names[index]) == 0) return true;
  }
  return sqlite3StrNICmp(name, "pragma_", 7) == 0;
}

// A module's own functions, such as MATCH, are ephemeral copies.
static bool is_harmless_function(const FuncDef* function) {
  if (function->funcFlags & SQLITE_FUNC_BUILTIN)
    return sqlite3StrICmp(function->zName, "load_extension") != 0;
  return (function->funcFlags & (SQLITE_FUNC_CONSTANT | SQLITE_FUNC_EPHEM)) != 0;
}

static bool calls_out(const Op* op) {
  if (op->p4type == P4_FUNCDEF) return !is_harmless_function(op->p4.pFunc);
  if (op->p4type == P4_FUNCCTX) return !is_harmless_function(op->p4.pCtx->pFunc);
  if (op->opcode == OP_VCreate || op->opcode == OP_VDestroy) return true;
  return module_of(op) != NULL && !is_harmless_module(module_of(op));
}

static bool has_hook(const sqlite3* db) {
  return db->xCommitCallback != NULL || db->xRollbackCallback != NULL || db->xUpdateCallback != NULL ||
         db->xPreUpdateCallback != NULL;
}

// From sqlite3_bind_pointer. A copy of it would be null.
static bool has_pointer(const Vdbe* statement) {
  for (int index = 0; index < statement->nVar; ++index) {
    if ((statement->aVar[index].flags & (MEM_Null | MEM_Subtype)) == (MEM_Null | MEM_Subtype)) return true;
  }
  return false;
}

static bool analyzes(const Op* op) {
  return op->opcode == OP_LoadAnalysis;
}

// A blob's statement has no text. ANALYZE has functions of its own, which are not marked as SQLite's.
bool may_run_again(const Vdbe* statement) {
  return statement->zSql != NULL && !has_hook(statement->db) && !has_pointer(statement) &&
         (!has_op(statement, calls_out) || has_op(statement, analyzes));
}

static bool opens_dbstat(const Op* op) {
  return module_of(op) != NULL && sqlite3StrICmp(module_of(op), "dbstat") == 0;
}

bool reads_pages(const Vdbe* statement) {
  return has_op(statement, opens_dbstat);
}
