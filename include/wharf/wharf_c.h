/* Wharf's C API. Each function does what its namesake in wharf.h or operations.h does, under the same
 * rules for threads and fork; the comments here give only what differs.
 *
 * The ABI only grows. Handles are opaque, numbers keep their meaning, and settings and figures go by
 * name, so no structure ever changes size. Pointers must not be NULL unless a comment allows it.
 */
#ifndef WHARF_C_H
#define WHARF_C_H

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif
#pragma GCC visibility push(default)

/* Results. Failures are above zero, and are described in error.h. */
typedef int wharf_status;
enum {
  WHARF_ABSENT = -1, /* not a failure: no such key, row or table, or nothing yet */
  WHARF_OK = 0,
  WHARF_CONFLICT = 1,
  WHARF_BUSY = 2,
  WHARF_NO_SPACE = 3,
  WHARF_OUTCOME_UNKNOWN = 4,
  WHARF_SNAPSHOT_EXPIRED = 5,
  WHARF_CORRUPT = 6,
  WHARF_LIMIT_EXCEEDED = 7,
  WHARF_INVALID_ARGUMENT = 8,
  WHARF_NOT_FOUND = 9,
  WHARF_READ_ONLY = 10,
  WHARF_INCOMPATIBLE = 11,
  WHARF_INTERRUPTED = 12,
  WHARF_IO = 13,
  WHARF_CONSTRAINT = 14,
  WHARF_FEED_EXPIRED = 15,
  WHARF_NOT_PRIMARY = 16,
  WHARF_NO_MEMORY = 100
};

const char* wharf_version(void);
const char* wharf_status_name(wharf_status status);
/* Describes this thread's last failure, and lasts until its next one. */
const char* wharf_error_message(void);

typedef struct wharf_options wharf_options;
typedef struct wharf_db wharf_db;
typedef struct wharf_txn wharf_txn; /* a snapshot or a transaction */
typedef struct wharf_cursor wharf_cursor;
typedef struct wharf_loader wharf_loader;
typedef uint64_t wharf_table;
typedef uint64_t wharf_position;
typedef uint64_t wharf_ticket; /* Ticket::token. Tickets have no order: compare their points' numbers */

typedef struct wharf_point {
  uint64_t epoch;
  uint64_t number;
} wharf_point;

typedef struct wharf_bytes {
  const void* data; /* may be NULL if size is 0 */
  size_t size;
} wharf_bytes;

/* One field of a report. `text` is NULL for a number; otherwise `number` is its length. Both strings last
 * only during the call. A list is reported one item after another, each starting with the same field.
 * Later versions may add fields. */
typedef void (*wharf_field_visitor)(void* context, const char* name, uint64_t number, const char* text);

/* Opening. */
wharf_status wharf_options_create(wharf_options** options);
/* `name` is a member of Options or Geometry. The timeout is "timeout_ns". */
wharf_status wharf_options_set(wharf_options* options, const char* name, uint64_t value);
/* `interrupted` returns nonzero to end a wait. */
wharf_status wharf_options_set_interrupted(wharf_options* options, int (*interrupted)(void* context),
                                           void* context);
wharf_status wharf_options_set_current_fiber(wharf_options* options, uint64_t (*current_fiber)(void* context),
                                             void* context);
wharf_status wharf_options_set_label(wharf_options* options, const char* label);
void wharf_options_destroy(wharf_options* options); /* accepts NULL */

/* `options` may be NULL, and may be destroyed afterwards. */
wharf_status wharf_open(const char* path, const wharf_options* options, wharf_db** db);
/* Frees `db` whatever it returns, and accepts NULL. Transactions and loaders that are still open go on
 * working. It fails as Database::close does: above all if the main file still needs its log. */
wharf_status wharf_close(wharf_db* db);
wharf_status wharf_open_table(wharf_db* db, const char* name, wharf_table* table);

/* Beginning and ending. Each handle is freed by exactly one call of a commit function or wharf_end,
 * whatever that call returns. Any `position` or `ticket` to be filled in may be NULL. */
wharf_status wharf_snapshot(wharf_db* db, wharf_txn** txn);
wharf_status wharf_begin(wharf_db* db, wharf_txn** txn);
wharf_status wharf_begin_durable(wharf_db* db, wharf_txn** txn);
wharf_status wharf_begin_exclusive(wharf_db* db, wharf_txn** txn);
wharf_status wharf_begin_exclusive_ordered(wharf_db* db, wharf_txn** txn); /* with Sees::ordered */
wharf_status wharf_commit(wharf_txn* txn, wharf_position* position);
wharf_status wharf_commit_deferred(wharf_txn* txn, wharf_ticket* ticket);
void wharf_end(wharf_txn* txn); /* rolls back; accepts NULL */

/* Exclusive transactions with ExclusiveOptions. A negative timeout means the handle's. `more_time` may be NULL,
 * and returns milliseconds. */
enum { WHARF_SEES_ORDERED = 1, WHARF_TENTATIVE = 2 };
wharf_status wharf_begin_exclusive_with(wharf_db* db, unsigned flags, int64_t timeout_ms,
                                        uint32_t (*more_time)(void* context), void* context, wharf_txn** txn);
wharf_status wharf_confirm(wharf_txn* txn); /* WHARF_ABSENT if others have been let in */
wharf_status wharf_commit_and_read(wharf_txn* txn, wharf_txn** snapshot);

/* The body returns WHARF_OK to commit. Any other value rolls back, and is returned to the caller. It must
 * not commit, end or keep `txn`. */
typedef wharf_status (*wharf_update_body)(void* context, wharf_txn* txn);
wharf_status wharf_update(wharf_db* db, wharf_update_body body, void* context, wharf_position* position);
/* The same with a limit on the whole call. */
wharf_status wharf_update_within(wharf_db* db, int64_t limit_ns, wharf_update_body body, void* context,
                                 wharf_position* position);
wharf_status wharf_update_deferred(wharf_db* db, wharf_update_body body, void* context, wharf_ticket* ticket);
/* Database::update_many. `tickets` has room for `count`. Whatever it returns, `*ordered` says how many are filled in. */
typedef wharf_status (*wharf_indexed_body)(void* context, wharf_txn* txn, size_t index);
wharf_status wharf_update_many(wharf_db* db, size_t count, wharf_indexed_body body, void* context,
                               wharf_ticket* tickets, size_t* ordered);
wharf_status wharf_wait(wharf_db* db, wharf_ticket ticket);
wharf_status wharf_poll(wharf_db* db, wharf_ticket ticket); /* WHARF_ABSENT if it is not durable yet */
wharf_status wharf_ticket_point(wharf_db* db, wharf_ticket ticket, wharf_point* point);
wharf_status wharf_holds(wharf_db* db, wharf_point point); /* WHARF_ABSENT if it lacks that commit */

/* Nodes of a cluster. These snapshots are as fresh as Freshness::local, latest and at_least. */
wharf_status wharf_snapshot_local(wharf_db* db, wharf_txn** txn);
wharf_status wharf_snapshot_latest(wharf_db* db, wharf_txn** txn);
wharf_status wharf_snapshot_at_least(wharf_db* db, wharf_ticket ticket, wharf_txn** txn);
wharf_status wharf_snapshot_at_least_point(wharf_db* db, wharf_point point, wharf_txn** txn);
/* The fields of RoleInfo. "role" is the text "lone", "primary" or "standby". */
wharf_status wharf_role(wharf_db* db, wharf_field_visitor visit, void* context);
wharf_status wharf_wait_until_primary(wharf_db* db, uint64_t timeout_ns); /* WHARF_ABSENT at the timeout */

/* Reading. The bytes of `value` last until the next call on `txn`. */
wharf_status wharf_get(wharf_txn* txn, wharf_table table, wharf_bytes key, wharf_bytes* value);
/* Fills `count` values. One that is absent gets NULL as its data, and an empty one does not. */
wharf_status wharf_get_many(wharf_txn* txn, wharf_table table, const wharf_bytes* keys, size_t count,
                            wharf_bytes* values);
wharf_status wharf_find_table(wharf_txn* txn, const char* name, wharf_table* table);
wharf_status wharf_list_tables(wharf_txn* txn, wharf_field_visitor visit, void* context); /* name, id */
wharf_status wharf_txn_position(wharf_txn* txn, wharf_position* position);
wharf_status wharf_txn_point(wharf_txn* txn, wharf_point* point);

/* Writing. A range runs from `begin` up to `end`, either of which may be NULL for no bound. */
wharf_status wharf_put(wharf_txn* txn, wharf_table table, wharf_bytes key, wharf_bytes value);
wharf_status wharf_erase(wharf_txn* txn, wharf_table table, wharf_bytes key);
wharf_status wharf_erase_range(wharf_txn* txn, wharf_table table, const wharf_bytes* begin,
                               const wharf_bytes* end);
wharf_status wharf_erase_prefix(wharf_txn* txn, wharf_table table, wharf_bytes prefix);
wharf_status wharf_add(wharf_txn* txn, wharf_table table, wharf_bytes key, int64_t amount);
wharf_status wharf_create_table(wharf_txn* txn, const char* name, wharf_table* table);
wharf_status wharf_drop_table(wharf_txn* txn, wharf_table table);
wharf_status wharf_savepoint(wharf_txn* txn, uint64_t* savepoint);
wharf_status wharf_rollback_to(wharf_txn* txn, uint64_t savepoint);

/* Cursors. Close each one, before or after its transaction ends. A move fills in `key` and `value`,
 * unless they are NULL, with bytes that last until the next move or the transaction's end.
 * It returns WHARF_ABSENT on no row. */
wharf_status wharf_scan(wharf_txn* txn, wharf_table table, const wharf_bytes* begin, const wharf_bytes* end,
                        wharf_cursor** cursor);
wharf_status wharf_scan_prefix(wharf_txn* txn, wharf_table table, wharf_bytes prefix, wharf_cursor** cursor);
wharf_status wharf_cursor_first(wharf_cursor* cursor, wharf_bytes* key, wharf_bytes* value);
wharf_status wharf_cursor_last(wharf_cursor* cursor, wharf_bytes* key, wharf_bytes* value);
wharf_status wharf_cursor_seek(wharf_cursor* cursor, wharf_bytes target, wharf_bytes* key,
                               wharf_bytes* value);
wharf_status wharf_cursor_seek_before(wharf_cursor* cursor, wharf_bytes target, wharf_bytes* key,
                                      wharf_bytes* value);
wharf_status wharf_cursor_next(wharf_cursor* cursor, wharf_bytes* key, wharf_bytes* value);
wharf_status wharf_cursor_previous(wharf_cursor* cursor, wharf_bytes* key, wharf_bytes* value);
wharf_status wharf_cursor_current(wharf_cursor* cursor, wharf_bytes* key, wharf_bytes* value);
void wharf_cursor_close(wharf_cursor* cursor); /* accepts NULL */

/* Bulk loads. A loader is freed by committing it, whatever the result, or by abandoning it. */
wharf_status wharf_bulk_load(wharf_db* db, wharf_table table, wharf_loader** loader);
wharf_status wharf_loader_append(wharf_loader* loader, wharf_bytes key, wharf_bytes value);
wharf_status wharf_loader_switch(wharf_loader* loader, wharf_table table); /* later rows go there */
wharf_status wharf_loader_commit(wharf_loader* loader, wharf_position* position);
void wharf_loader_abandon(wharf_loader* loader); /* accepts NULL */

/* Operations. Fields are named after the members of the C++ structures; durations end in _ns. */
wharf_status wharf_checkpoint(wharf_db* db);
wharf_status wharf_stats(wharf_db* db, wharf_field_visitor visit, void* context);
wharf_status wharf_attachments(wharf_db* db, wharf_field_visitor visit, void* context);
/* These two report what wharf/diagnostics.h describes. Each field is named by its path, as in
 * "conflicts.0.loser.label" or "tables.2.rows", and a list starts with its size, as "tables.length". */
wharf_status wharf_diagnose(wharf_db* db, wharf_field_visitor visit, void* context);
wharf_status wharf_table_sizes(wharf_db* db, int exact, wharf_field_visitor visit, void* context);

/* Follows long work. It, and each of its members, may be NULL. Like the other callbacks below,
 * `on_progress` returns WHARF_OK to go on; any other value abandons the work, and is returned. */
typedef struct wharf_observer {
  void* context;
  wharf_field_visitor on_field; /* gets the final report */
  wharf_status (*on_progress)(void* context, const char* phase, uint64_t done_bytes, uint64_t total_bytes);
} wharf_observer;

/* Takes all the bytes. */
typedef wharf_status (*wharf_output)(void* context, wharf_bytes bytes);
/* Fills some of the buffer, and sets `*size` to how much: 0 at the end. */
typedef wharf_status (*wharf_input)(void* context, void* buffer, size_t capacity, size_t* size);

#define WHARF_DEFAULT_PACE UINT64_MAX /* for bytes_per_second, where 0 is no limit */
#define WHARF_NO_TIMEOUT UINT64_MAX

wharf_status wharf_backup(wharf_db* db, const char* file, uint64_t since, uint64_t database_id,
                          uint64_t bytes_per_second, const wharf_observer* observer);
wharf_status wharf_backup_stream(wharf_db* db, wharf_output output, void* context, uint64_t since,
                                 uint64_t database_id, uint64_t bytes_per_second,
                                 const wharf_observer* observer);
/* The same two, with BackupOptions::with_feed. */
wharf_status wharf_backup_with_feed(wharf_db* db, const char* file, uint64_t since, uint64_t database_id,
                                    uint64_t bytes_per_second, const wharf_observer* observer);
wharf_status wharf_backup_stream_with_feed(wharf_db* db, wharf_output output, void* context, uint64_t since,
                                           uint64_t database_id, uint64_t bytes_per_second,
                                           const wharf_observer* observer);
wharf_status wharf_describe_backup(const char* file, const wharf_observer* observer);
wharf_status wharf_verify_backup(const char* file, const wharf_observer* observer);
wharf_status wharf_verify_backups(const char* const* files, size_t file_count,
                                  const wharf_observer* observer);
wharf_status wharf_verify_backup_stream(wharf_input input, void* context, const wharf_observer* observer);
/* For these two `replace` is 0 or 1, to which this may be added: see RestoreOptions::keep_rights. */
#define WHARF_KEEP_RIGHTS 0x100
wharf_status wharf_restore(const char* const* files, size_t file_count, const char* target, int replace,
                           const wharf_observer* observer);
wharf_status wharf_restore_stream(wharf_input input, void* context, const char* target, int replace,
                                  const wharf_observer* observer);
/* Returns WHARF_CORRUPT, after its report, if it found damage. */
wharf_status wharf_check(wharf_db* db, uint64_t bytes_per_second, const wharf_observer* observer);
wharf_status wharf_salvage(const char* source, const char* target, const wharf_observer* observer);
wharf_status wharf_compact(wharf_db* db, uint64_t snapshot_wait_ns, int shorten_file,
                           uint64_t bytes_per_second, const wharf_observer* observer);

/* Each waits for a change after `*position`, moves `*position` on for the next call, and returns
 * WHARF_ABSENT if the timeout passed. `certain` may be NULL; it is set to 0 for a change that is only
 * possible. */
wharf_status wharf_wait_for_commit(wharf_db* db, uint64_t timeout_ns, wharf_position* position);
wharf_status wharf_wait_for_change(wharf_db* db, wharf_table table, const wharf_bytes* begin,
                                   const wharf_bytes* end, uint64_t timeout_ns, wharf_position* position,
                                   int* certain);
wharf_status wharf_wait_for_prefix(wharf_db* db, wharf_table table, wharf_bytes prefix, uint64_t timeout_ns,
                                   wharf_position* position, int* certain);

/* The feed; see feed.h. Times are milliseconds since 1970. `tables` may be NULL if `table_count` is 0, a limit of 0 is
 * left as it is, and any point to be filled in may be NULL. */
enum { WHARF_FEED_NONE, WHARF_FEED_KEYS, WHARF_FEED_VALUES, WHARF_FEED_OLD_VALUES };
wharf_status wharf_feed_enable(wharf_db* db, const char* const* tables, size_t table_count, int detail,
                               uint64_t keep_age_ms, uint64_t keep_bytes, wharf_point* start);
wharf_status wharf_feed_disable(wharf_db* db, const char* const* tables, size_t table_count);
wharf_status wharf_feed_expire(wharf_db* db, wharf_point through);
/* WHARF_ABSENT if there is no feed. `visit` may be NULL. */
wharf_status wharf_feed_status(wharf_db* db, wharf_point* start, wharf_point* last, wharf_field_visitor visit,
                               void* context);
wharf_status wharf_feed_point_before(wharf_db* db, int64_t time_ms, wharf_point* point);

typedef struct wharf_feed wharf_feed;

typedef struct wharf_feed_commit {
  wharf_point point;
  int64_t time_ms;
  wharf_bytes label; /* lasts until the next commit is asked for */
} wharf_feed_commit;

enum {
  WHARF_CHANGE_PUT,
  WHARF_CHANGE_ERASE,
  WHARF_CHANGE_ADD,
  WHARF_CHANGE_ERASE_RANGE,
  WHARF_CHANGE_CREATE_TABLE,
  WHARF_CHANGE_DROP_TABLE,
  WHARF_CHANGE_SET_DETAIL
};
enum {
  WHARF_HAS_VALUE = 1,
  WHARF_HAS_END = 2,
  WHARF_KNOWS_OLD = 4,
  WHARF_HAS_OLD_VALUE = 8,
  WHARF_ALL_TABLES = 16
};

/* Its bytes last until the next call on the feed. */
typedef struct wharf_row_change {
  int kind;
  unsigned flags;
  wharf_bytes table;
  wharf_bytes key;
  wharf_bytes value;
  wharf_bytes end;
  wharf_bytes old_value;
  int64_t amount;
  int detail;
} wharf_row_change;

/* A feed keeps its database open. The two that move return WHARF_ABSENT if there is nothing to move to. */
wharf_status wharf_feed_open(wharf_db* db, wharf_point after, wharf_feed** feed);
wharf_status wharf_feed_next(wharf_feed* feed, uint64_t timeout_ns, wharf_feed_commit* commit);
wharf_status wharf_feed_next_change(wharf_feed* feed, wharf_row_change* change);
wharf_status wharf_feed_rewind(wharf_feed* feed); /* to the first change of its commit */
wharf_status wharf_feed_position(wharf_feed* feed, wharf_position* position);
void wharf_feed_close(wharf_feed* feed); /* accepts NULL */

#pragma GCC visibility pop
#ifdef __cplusplus
}
#endif

#endif
