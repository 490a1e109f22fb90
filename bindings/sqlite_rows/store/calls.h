// All that the shim may ask of the store. A call that returns an int returns SQLite's code, and rows_message then has the cause.
#pragma once

#include <sqlite3.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

typedef struct RowsStore RowsStore;    // one connection's use of one file
typedef struct RowsCursor RowsCursor;  // on one of its trees, which are SQLite's tables and indexes

// What rows cannot do. It is not one of the codes after which SQLite undoes a statement by itself.
enum { ROWS_REFUSED = SQLITE_ERROR | 0x77 << 8 };

// ---- Files ----

// Registers the VFS for pages, and ours as the default.
int rows_install(const sqlite3_api_routines* api);
// A file control, whose argument is a RowsStore**. Only a file that has rows knows it.
enum { ROWS_CONTROL_STORE = 0x77686172 };
// Another, for which see sqlite/checkpoint.h.
enum { ROWS_CONTROL_MAKING_WHOLE = 0x77686173 };
// The store's file passes SQLITE_FCNTL_PRAGMA on to this.
void rows_on_pragma(RowsStore* store, int (*answer)(void* context, char** words), void* context);
// It gets the argument of SQLITE_FCNTL_BUSYHANDLER, and says whether the connection's handler is the program's own.
void rows_tell_handlers_by(RowsStore* store, int (*is_programs)(void* argument));
// Ruby's exception in such a handler only ends the wait. This goes on with it, so call it last, and hold nothing.
void rows_resume_jump(void);
const char* rows_message(const RowsStore* store);

// ---- Transactions ----

typedef enum RowsAccess {
  ROWS_NO_ACCESS,
  ROWS_SNAPSHOT,    // only reads
  ROWS_OPTIMISTIC,  // runs beside others, and its commit may be refused
  ROWS_EXCLUSIVE,   // has the turn, so no other commit is made until it ends
  ROWS_UNDECIDED,   // only for rows_begin: optimistic, unless that would keep a standby from reading locally
} RowsAccess;

RowsAccess rows_access(const RowsStore* store);
// Where it cannot write, as on a standby, ROWS_OPTIMISTIC gives a snapshot.
int rows_begin(RowsStore* store, RowsAccess access, int is_replay);
// Makes it exclusive. SQLITE_BUSY_SNAPSHOT if what it has read is out of date. After any failure it is as it was.
int rows_take_turn(RowsStore* store);
// Opens savepoints until there are that many, after the one that marks the start. Call it before the first write.
int rows_open_savepoints(RowsStore* store, int count);
int rows_release(RowsStore* store, int savepoint);
int rows_roll_back_to(RowsStore* store, int savepoint);  // -1 is the start
// Returns once the commit is durable. The transaction ends even if this fails. With `keeps_view`, a snapshot of just that
// commit takes its place, where one can be had.
int rows_commit(RowsStore* store, int keeps_view);
// Undoes any writes and gives up the turn, but goes on reading.
int rows_keep_only_view(RowsStore* store);
void rows_end(RowsStore* store);

// ---- Locks. See wharf/interactive.h. With no transaction, these do nothing ----

int rows_set_kind(RowsStore* store, uint64_t kind);  // of this and later transactions, or 0
int rows_note_step(RowsStore* store, uint64_t code);
int rows_mark(RowsStore* store);
int rows_secure(RowsStore* store, int* is_current);
int rows_retract(RowsStore* store, int* has_advanced);  // and advance, if it can
int rows_await_durable(RowsStore* store);
// While this is on, a rollback keeps the locks for the next transaction, which begins on the newest commit. A commit that loses may
// turn it on.
void rows_keep_locks(RowsStore* store, int keeps);
void rows_note_repeat(RowsStore* store, int showed_the_same);
int rows_is_steady(RowsStore* store);

// ---- Rowids. See rowids.h ----

// `floor` is AUTOINCREMENT's for the table called `name`, or both are null. It chooses none if the table has the highest that there is.
int rows_next_rowid(RowsStore* store, uint32_t tree, const int64_t* floor, const char* name, int64_t* rowid,
                    int* has_chosen);
int rows_has_drawn_in_order(RowsStore* store);
// Before each cursor on sqlite_sequence is used, and before AUTOINCREMENT writes a row of it.
int rows_open_sequences(RowsStore* store, uint32_t tree, int is_autoincrement);
int rows_note_sequence_write(RowsStore* store, int64_t rowid);
int rows_note_use_of_id(RowsStore* store, int64_t rowid);  // by any table with AUTOINCREMENT

// ---- The header and the trees ----

// The numbers that SQLite keeps in its header, and two of ours in places that it leaves unused.
enum { ROWS_META_MANY_WRITERS = 13, ROWS_META_LAST_TREE = 14, ROWS_META_COUNT = 15 };
uint32_t rows_meta(const RowsStore* store, int index);  // as the latest transaction saw it
int rows_set_meta(RowsStore* store, int index, uint32_t value);
// Random, and drawn again with each schema. SQLite's own count comes round again after a restore or a failover.
uint64_t rows_schema_stamp(const RowsStore* store);
// It changes when a transaction begins that sees another connection's commit.
uint32_t rows_data_version(const RowsStore* store);

int rows_create_tree(RowsStore* store, uint32_t* tree);
int rows_drop_tree(RowsStore* store, uint32_t tree);
int rows_count_tree(RowsStore* store, uint32_t tree, const volatile int* is_interrupted, int64_t* count);
int rows_clear_tree(RowsStore* store, uint32_t tree);
// Every later call on those cursors fails with `code`.
void rows_trip_cursors(RowsStore* store, int code, int only_writers);

// ---- Cursors ----

typedef enum RowsCollation { ROWS_BINARY, ROWS_NOCASE, ROWS_RTRIM } RowsCollation;

typedef struct RowsField {
  RowsCollation collation;
  int is_descending;
} RowsField;

// An index, or a table WITHOUT ROWID. The first `key_fields` tell its entries apart, unless one of them is null.
typedef struct RowsIndex {
  const RowsField* fields;
  size_t field_count;
  size_t key_fields;
} RowsIndex;

typedef struct RowsValue {
  int type;  // SQLITE_INTEGER and so on
  int64_t integer;
  double real;
  const char* bytes;
  size_t size;
  size_t zeros;  // which follow a blob's bytes
} RowsValue;

typedef enum RowsPlace {
  ROWS_NOWHERE,
  ROWS_ON_ROW,
  ROWS_IN_GAP,      // between two rows, neither of which has been read
  ROWS_ON_DELETED,  // where its row was
} RowsPlace;

// Where a cursor is. The record is a copy, which lasts until the cursor moves or is restored.
typedef struct RowsPosition {
  RowsPlace place;
  int is_stale;  // its row may have been written since
  int64_t rowid;
  const char* record;
  uint32_t record_size;
} RowsPosition;

typedef enum RowsSeek {
  ROWS_SEEK_MATCH,   // to the first entry that begins with the values
  ROWS_SEEK_BEFORE,  // to the gap before all that do
  ROWS_SEEK_AFTER,
} RowsSeek;

// `index` is null for a table with rowids.
int rows_open_cursor(RowsStore* store, uint32_t tree, const RowsIndex* index, int writes,
                     RowsCursor** cursor);
void rows_close_cursor(RowsCursor* cursor);
const RowsPosition* rows_position(const RowsCursor* cursor);

int rows_seek_rowid(RowsCursor* cursor, int64_t rowid);
// Values that make a whole key lead to its row if there is one, whatever `seek` says. With `only_matches`, steps from there
// end at the first entry that does not begin with them, and do not read it. `compared` is how many values counted.
int rows_seek_key(RowsCursor* cursor, const RowsValue* values, size_t count, RowsSeek seek, int only_matches,
                  size_t* compared);
int rows_seek_edge(RowsCursor* cursor, int is_last);
int rows_step(RowsCursor* cursor, int is_backward);
// Reads its row again if that is stale. From a gap it goes to the row before.
int rows_restore(RowsCursor* cursor);
void rows_forget_place(RowsCursor* cursor);

int rows_put_row(RowsCursor* cursor, int64_t rowid, const void* record, size_t size, size_t zeros);
int rows_put_entry(RowsCursor* cursor, const void* record, size_t size);
int rows_erase(RowsCursor* cursor);
// Only this cursor may write to its tree meanwhile.
void rows_pin(RowsCursor* cursor, int is_pinned);
// A blob's cursor goes nowhere once its row is written in any other way than by rows_patch.
void rows_serve_blob(RowsCursor* cursor);
int rows_patch(RowsCursor* cursor, size_t offset, const void* bytes, size_t size);
// Patches wait in their cursor until the next call that can fail. So make this one before a blob's cursor is closed.
int rows_store_patches(RowsStore* store);

#ifdef __cplusplus
}
#endif
