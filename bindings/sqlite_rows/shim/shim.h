// The shim is the only code that knows SQLite's insides. It defines the functions of ../diverted.txt, and each passes a
// database that has no rows on to SQLite's own.
#pragma once

// SQLite's headers depend on this order.
// clang-format off
#include "sqliteInt.h"
#include "btreeInt.h"
#include "vdbeInt.h"
// clang-format on

#include <stdbool.h>

#include "sqlite_rows/store/calls.h"

#if SQLITE_VERSION_NUMBER >= 3046000
#define pResultSet pResultRow  // NOLINT(readability-identifier-naming): a field of Vdbe, which was renamed
#endif

// SQLite's own function of that name.
#define NATIVE(name)                       \
  (__extension__({                         \
    extern __typeof__(name) native_##name; \
    native_##name;                         \
  }))

typedef struct RowsFile RowsFile;
typedef struct RowsSession RowsSession;
typedef struct RowsLog RowsLog;
typedef struct RowsResult RowsResult;

// A Btree whose file has rows. SQLite's own b-tree under it stays empty, and holds the schema, the name and the flags.
struct RowsFile {
  Btree* btree;
  RowsStore* store;
  RowsSession* session;
  uint32_t transactions;     // how many it has begun
  uint32_t data_version;     // the store's, when the last one began
  uint64_t schema_stamp;     // of the schema that SQLite has loaded
  uint32_t sequence_tree;    // sqlite_sequence's, once a cursor has been opened
  const char* journal_mode;  // as the program last named it
};

// What a connection has once one of its files has rows. The connection's mutex guards it.
struct
    RowsSession {  // NOLINT(clang-analyzer-optin.performance.Padding): its members are grouped by their job
  sqlite3* db;
  int references;  // its files, and the program's call that is running
  int depth;       // of calls on statements. The program's is at 1, and SQLite's own are deeper
  Vdbe* running;   // the outermost statement that is being stepped

  // The cause of the latest failure in this call, for the statement's message.
  int cause_code;
  char* cause;
  // Set when a statement must not go on, though SQLite could not be told or would keep what it has half done.
  int failure;
  bool has_lost;  // a commit was refused for a conflict

  // A transaction that was refused stays open and fails every statement, until the program rolls it back.
  int doom;
  char* doom_message;
  char* outer_savepoint;  // if that began the transaction
  int outer_namesakes;    // how many savepoints have its name, with itself

  // Of the transaction so far (securing.c).
  int turn_code;  // what take_turn_ahead got for this step
  bool has_kind;
  bool has_written;
  bool has_only_written;
  bool has_secured;
  bool has_postponed;
  bool has_doubtful_count;  // a write changed no row, or other rows when it was run again
  uint32_t writes;          // counts the calls that may have changed what a query would find
  bool keeps_result;        // of the statement that is being stepped (returning.c)

  bool is_pragma_for_all;  // the one that is being prepared names no database

  RowsFile* sequence_file;  // where the running statement has AUTOINCREMENT, if it has

  RowsLog* log;
  bool is_replaying;
  bool replays_in_turn;
  // A statement that cannot be prepared tells the program about the schema, and is not in the log.
  bool has_failed_to_prepare;
  uint64_t first_schema_stamp;
  bool has_other_schema;  // the replay has
  uint64_t replays;

  // A row on its way from sqlite3BtreeTransferRow to sqlite3BtreeInsert.
  void* moving_row;
  uint32_t moving_size;
};

// ---- session.c ----

RowsSession* session_join(sqlite3* db);  // null without memory
void session_leave(RowsSession* session);
RowsFile* file_of(Btree* btree);  // null unless it has rows
bool is_main(const RowsFile* file);
// Each of the store's results passes through here, and is returned.
int checked(RowsFile* file, int code);
// The same, where SQLite takes no error.
void check_later(RowsFile* file, int code);
// For what rows cannot do. The transaction will commit nothing.
int refuse(RowsFile* file, const char* format, ...);

// ---- collations.c ----

void learn_own_collations(sqlite3* fresh);
bool find_collation(const CollSeq* sequence, RowsCollation* collation);  // false for a program's own
extern const char way_round_collation[];

// ---- copy.c ----

const Db* database_of(const Btree* btree);
// Replaces all that `to` has. Both have transactions, and the schema of `from` is loaded.
int copy_trees(Btree* to, Btree* from);

// ---- program.c: what a statement's bytecode tells ----

bool is_transaction_control(Vdbe* statement);
bool is_begin(Vdbe* statement);
bool changes_schema(Vdbe* statement);  // or its statistics
bool writes_main(Vdbe* statement);
bool writes_without_journal(
    Vdbe* statement);                 // to a database of SQLite's own, which no rollback then restores
bool checks_values(Vdbe* statement);  // it has a CHECK or a RAISE
bool is_volatile(Vdbe* statement);    // it may give other rows from the same data
// A hash that leaves out its literals.
uint32_t shape_of(Vdbe* statement);
void note_ignored_part(
    Vdbe* statement);  // the authorizer has left that out, so its text no longer tells what it does
bool is_rollback(const Vdbe* statement);  // of the whole transaction
// SAVEPOINT_RELEASE or the like, if it does that to a savepoint of this name, and otherwise -1.
int operation_on_savepoint(const Vdbe* statement, const char* name);
// False if running it again could do something that a rollback does not undo, or that the program would notice.
bool may_run_again(Vdbe* statement);
// The same, if only the main file's store is rolled back, and only by this statement.
bool may_run_alone_again(Vdbe* statement);

// ---- transactions.c ----

void take_turn_ahead(RowsFile* file, Vdbe* statement);  // of its first step, if it will need that

// ---- statements.c ----

// One step. If it commits and loses, the transaction is replayed.
int step_with_replays(RowsSession* session, Vdbe* statement, bool is_first);
bool is_in_replay(const RowsSession* session);  // of calls that the program has already made
bool has_other_runs(const Vdbe* statement);     // which a replay could not put back
// Rolls back, and replays all before that statement. If that fails, the transaction has lost.
bool replay_all(RowsSession* session, Vdbe* statement, bool in_turn);

// ---- securing.c ----

void begin_securing(RowsSession* session, RowsFile* file);  // for each transaction
int step_securely(RowsSession* session, Vdbe* statement, bool is_first);
void await_durable(RowsFile* file);
void note_look_at_count(RowsSession* session);  // of changes, by the program

// ---- returning.c ----

bool returns_rows(const Vdbe* statement);                // and writes
int step_to_end(RowsSession* session, Vdbe* statement);  // and keep the rows as its `rowsResult`
int show_next_row(Vdbe* statement);
void drop_result(Vdbe* statement);

// ---- rowids.c ----

int before_insert(BtCursor* cursor, i64 rowid);
int rows_note_autoincrement(sqlite3* db, i64 rowid);
int rows_choose_rowid(Vdbe* statement, const Op* op, BtCursor* cursor, i64* rowid, int* code);

// ---- replay.c: the log of a transaction's calls ----

RowsLog* log_create(void);
void log_destroy(RowsLog* log);
void log_start(RowsLog* log, sqlite3* db);
void log_stop(RowsLog* log);   // this transaction cannot be replayed
void log_spoil(RowsLog* log);  // the same, and it may be called in the middle of a replay
bool log_is_whole(const RowsLog* log);
// These follow each call of the program's.
void log_step(RowsLog* log, Vdbe* statement, bool was_first, uint64_t flags, int code);
void log_reset(RowsLog* log, Vdbe* statement, int code);
typedef enum Counter { LAST_ROWID, CHANGES, TOTAL_CHANGES } Counter;
void log_counter_read(RowsLog* log, sqlite3* db, Counter counter);
void log_rowid_set(RowsLog* log, int64_t rowid);
// Makes every call again, after a rollback. False as soon as one would have shown the program something else.
bool replay(RowsSession* session);

// ---- settings.c ----

int parse_watching_authorizer(Parse* parse, const char* sql);  // as sqlite3RunParser

// ---- pragmas.c ----

int answer_pragma(void* file, char** words);
