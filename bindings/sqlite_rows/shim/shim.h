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

// SQLite's own function of that name.
#define NATIVE(name)                       \
  (__extension__({                         \
    extern __typeof__(name) native_##name; \
    native_##name;                         \
  }))

typedef struct RowsFile RowsFile;
typedef struct RowsSession RowsSession;
typedef struct RowsLog RowsLog;

// A Btree whose file has rows. SQLite's own b-tree under it stays empty, and holds the schema, the name and the flags.
struct RowsFile {
  Btree* btree;
  RowsStore* store;
  RowsSession* session;
  uint32_t transactions;     // how many it has begun
  uint32_t data_version;     // the store's, when the last one began
  uint64_t schema_stamp;     // of the schema that SQLite has loaded
  const char* journal_mode;  // as the program last named it
};

// What a connection has once one of its files has rows. The connection's mutex guards it.
struct RowsSession {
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

// ---- program.c: what a statement's bytecode tells ----

bool is_transaction_control(const Vdbe* statement);
bool is_begin(const Vdbe* statement);
bool changes_schema(const Vdbe* statement);
// Whether it undoes the whole transaction.
bool rolls_all_back(const Vdbe* statement, const char* outer_savepoint);
// False if running it again could do something that a rollback does not undo, or that the program would notice.
bool may_run_again(const Vdbe* statement);
bool reads_pages(const Vdbe* statement);

// ---- replay.c: the log of a transaction's calls ----

RowsLog* log_create(void);
void log_destroy(RowsLog* log);
void log_start(RowsLog* log, sqlite3* db);
void log_stop(RowsLog* log);  // this transaction cannot be replayed
bool log_is_whole(const RowsLog* log);
// These follow each call of the program's.
void log_step(RowsLog* log, Vdbe* statement, bool was_first, uint64_t flags, int code);
void log_reset(RowsLog* log, Vdbe* statement, int code);
typedef enum Counter { LAST_ROWID, CHANGES, TOTAL_CHANGES } Counter;
void log_counter_read(RowsLog* log, sqlite3* db, Counter counter);
void log_rowid_set(RowsLog* log, int64_t rowid);
// Makes every call again, after a rollback. False as soon as one would have shown the program something else.
bool replay(RowsSession* session);

// ---- pragmas.c ----

int answer_pragma(void* file, char** words);
