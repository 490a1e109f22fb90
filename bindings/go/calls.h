/* What cgo cannot say itself: a variable of the thread, pointers to functions, and pointers to bytes that hold Go's pointers. */
#pragma once

#include <stdlib.h>
#include <wharf/wharf_c.h>

/* Until the next such call, this thread's waits ask that Go function whether to stop. It returns the one before. */
uintptr_t wharf_go_heed(uintptr_t stop);
wharf_status wharf_go_set_interrupted(wharf_options* options);

/* `ticket` is NULL unless the commit is deferred. */
wharf_status wharf_go_update(wharf_db* db, uintptr_t body, wharf_ticket* ticket);
wharf_status wharf_go_role(wharf_db* db, uintptr_t fields);
wharf_status wharf_go_stats(wharf_db* db, uintptr_t fields);

/* Go's bytes. Given a `void*`, cgo would refuse them if the object that they lie in has a pointer anywhere. */
typedef struct {
  const char* data;
  size_t size;
} wharf_go_bytes;
wharf_status wharf_go_get(wharf_txn* txn, wharf_table table, wharf_go_bytes key, wharf_bytes* value);
wharf_status wharf_go_put(wharf_txn* txn, wharf_table table, wharf_go_bytes key, wharf_go_bytes value);
wharf_status wharf_go_erase(wharf_txn* txn, wharf_table table, wharf_go_bytes key);
wharf_status wharf_go_add(wharf_txn* txn, wharf_table table, wharf_go_bytes key, int64_t amount);

typedef struct {
  wharf_go_bytes begin, end;
  int has_end;
} wharf_go_range;
wharf_status wharf_go_scan(wharf_txn* txn, wharf_table table, wharf_go_range range, wharf_cursor** cursor);
wharf_status wharf_go_erase_range(wharf_txn* txn, wharf_table table, wharf_go_range range);
wharf_status wharf_go_wait_for_change(wharf_db* db, wharf_table table, wharf_go_range range,
                                      wharf_position* position);
