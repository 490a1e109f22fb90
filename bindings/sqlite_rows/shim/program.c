// What a statement's bytecode tells of it.
#include "sqlite_rows/shim/shim.h"

enum Trait {
  IS_KNOWN = 1 << 0,
  CONTROLS = 1 << 1,
  BEGINS = 1 << 2,
  CHANGES_SCHEMA = 1 << 3,
  CALLS_OUT = 1 << 4,
  ANALYZES = 1 << 5,
  USES_MODULE = 1 << 6,
  CHECKS_VALUES = 1 << 7,
  IS_VOLATILE = 1 << 8,
  WRITES_ELSEWHERE = 1 << 9,  // than in the main file
  WRITES_MAIN = 1 << 10,
  HAS_IGNORED_PART = 1 << 11,
};

static const Op* find_op(const Vdbe* statement, int opcode) {
  for (const Op* op = statement->aOp; !statement->explain && op < statement->aOp + statement->nOp; ++op) {
    if (op->opcode == opcode) return op;
  }
  return NULL;
}

bool is_rollback(const Vdbe* statement) {
  const Op* const op = find_op(statement, OP_AutoCommit);
  return op != NULL && op->p2 != 0;
}

int operation_on_savepoint(const Vdbe* statement, const char* name) {
  const Op* const op = find_op(statement, OP_Savepoint);
  return op != NULL && name != NULL && sqlite3StrICmp(op->p4.z, name) == 0 ? op->p1 : -1;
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

static const FuncDef* function_of(const Op* op) {
  return op->p4type == P4_FUNCDEF ? op->p4.pFunc : op->p4type == P4_FUNCCTX ? op->p4.pCtx->pFunc : NULL;
}

static bool calls_out(const Op* op) {
  if (function_of(op) != NULL) return !is_harmless_function(function_of(op));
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

static u32 traits_of_op(const Op* op) {
  const FuncDef* const function = function_of(op);
  const bool is_scalar = function != NULL && function->xFinalize == NULL;
  const bool is_halt = op->opcode == OP_Halt;
  return (op->opcode == OP_AutoCommit || op->opcode == OP_Savepoint ? CONTROLS : 0) |
         (op->opcode == OP_AutoCommit && op->p1 == 0 ? BEGINS : 0) |
         (op->opcode == OP_SetCookie && op->p1 == 0 ? CHANGES_SCHEMA : 0) | (calls_out(op) ? CALLS_OUT : 0) |
         (op->opcode == OP_LoadAnalysis ? ANALYZES : 0) | (op->p4type == P4_VTAB ? USES_MODULE : 0) |
         (is_halt && (op->p1 == SQLITE_CONSTRAINT_CHECK || op->p1 == SQLITE_CONSTRAINT_TRIGGER)
              ? CHECKS_VALUES
              : 0) |
         (is_scalar &&
                  (function->funcFlags & (SQLITE_FUNC_CONSTANT | SQLITE_FUNC_SLOCHNG)) != SQLITE_FUNC_CONSTANT
              ? IS_VOLATILE
              : 0) |
         (op->opcode == OP_Transaction && op->p1 != 0 && op->p2 != 0 ? WRITES_ELSEWHERE : 0) |
         (op->opcode == OP_Transaction && op->p1 == 0 && op->p2 != 0 ? WRITES_MAIN : 0);
}

// What it reads, and how it finds that. 0 for any other op.
static u32 shape_of_op(const Op* op) {
  switch (op->opcode) {
    case OP_OpenRead:
    case OP_OpenWrite:
    case OP_Column:
    case OP_ResultRow:
      return op->opcode | (u32)op->p2 << 8;
    case OP_Next:
    case OP_Prev:
    case OP_AggStep:
    case OP_Count:
      return op->opcode;
    default:
      return 0;
  }
}

static void study(Vdbe* statement) {
  u32 traits = IS_KNOWN, shape = 0;
  for (int index = 0; index < statement->nOp && !statement->explain; ++index) {
    const Op* const op = &statement->aOp[index];
    traits |= traits_of_op(op);
    if (shape_of_op(op) != 0) shape = ((shape << 5 | shape >> 27) ^ shape_of_op(op)) * 0x9e3779b1;
  }
  for (const SubProgram* trigger = statement->pProgram; trigger != NULL && !statement->explain;
       trigger = trigger->pNext) {
    for (int index = 0; index < trigger->nOp; ++index) traits |= traits_of_op(&trigger->aOp[index]);
  }
  statement->rowsTraits |= traits;
  statement->rowsShape = shape;
}

// A statement that is prepared again gets these fields anew, with its bytecode.
static bool has(Vdbe* statement, u32 traits) {
  if ((statement->rowsTraits & IS_KNOWN) == 0) study(statement);
  return (statement->rowsTraits & traits) != 0;
}

void note_ignored_part(Vdbe* statement) {
  statement->rowsTraits |= HAS_IGNORED_PART;
}

uint32_t shape_of(Vdbe* statement) {
  return has(statement, IS_KNOWN) ? statement->rowsShape : 0;
}

bool is_transaction_control(Vdbe* statement) {
  return has(statement, CONTROLS);
}

bool is_begin(Vdbe* statement) {
  return has(statement, BEGINS);
}

bool changes_schema(Vdbe* statement) {
  return has(statement, CHANGES_SCHEMA | ANALYZES);
}

bool writes_main(Vdbe* statement) {
  return has(statement, WRITES_MAIN);
}

bool writes_without_journal(Vdbe* statement) {
  const sqlite3* const db = statement->db;
  for (int index = 1; index < db->nDb && has(statement, WRITES_ELSEWHERE); ++index) {
    Btree* const btree = db->aDb[index].pBt;
    if (btree != NULL && DbMaskTest(statement->btreeMask, index) &&
        sqlite3PagerGetJournalMode(sqlite3BtreePager(btree)) == PAGER_JOURNALMODE_OFF)
      return true;
  }
  return false;
}

bool checks_values(Vdbe* statement) {
  return has(statement, CHECKS_VALUES);
}

bool is_volatile(Vdbe* statement) {
  return has(statement, IS_VOLATILE);
}

// A blob's statement has no text. ANALYZE has functions of its own, which are not marked as SQLite's.
bool may_run_again(Vdbe* statement) {
  return statement->zSql != NULL && !has_hook(statement->db) && !has_pointer(statement) &&
         !has(statement, HAS_IGNORED_PART) && !writes_without_journal(statement) &&
         (!has(statement, CALLS_OUT) || has(statement, ANALYZES));
}

// Any write may open a savepoint, at which the virtual tables of the transaction store what they had kept in memory. They would
// not do so twice.
bool may_run_alone_again(Vdbe* statement) {
  const sqlite3* const db = statement->db;
  return statement->zSql != NULL && (statement->readOnly || (!has_hook(db) && db->nVTrans == 0)) &&
         !has(statement, CONTROLS | CHANGES_SCHEMA | CALLS_OUT | ANALYZES | USES_MODULE | WRITES_ELSEWHERE);
}
