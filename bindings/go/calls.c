#include "_cgo_export.h"

static _Thread_local uintptr_t heeded;

uintptr_t wharf_go_heed(uintptr_t stop) {
  const uintptr_t before = heeded;
  heeded = stop;
  return before;
}

static int interrupted(void* context) {
  (void)context;
  return heeded != 0 && wharfGoShouldStop(heeded);
}

wharf_status wharf_go_set_interrupted(wharf_options* options) {
  return wharf_options_set_interrupted(options, interrupted, NULL);
}

static wharf_status run_body(void* body, wharf_txn* txn) {
  return wharfGoRunBody((uintptr_t)body, txn);
}

wharf_status wharf_go_update(wharf_db* db, uintptr_t body, wharf_ticket* ticket) {
  return ticket == NULL ? wharf_update(db, run_body, (void*)body, NULL)
                        : wharf_update_deferred(db, run_body, (void*)body, ticket);
}

static void visit(void* fields, const char* name, uint64_t number, const char* text) {
  wharfGoAddField((uintptr_t)fields, (char*)name, number, (char*)text);
}

wharf_status wharf_go_role(wharf_db* db, uintptr_t fields) {
  return wharf_role(db, visit, (void*)fields);
}

wharf_status wharf_go_stats(wharf_db* db, uintptr_t fields) {
  return wharf_stats(db, visit, (void*)fields);
}

static wharf_bytes bytes_of(wharf_go_bytes lent) {
  return (wharf_bytes){lent.data, lent.size};
}

wharf_status wharf_go_get(wharf_txn* txn, wharf_table table, wharf_go_bytes key, wharf_bytes* value) {
  return wharf_get(txn, table, bytes_of(key), value);
}

wharf_status wharf_go_put(wharf_txn* txn, wharf_table table, wharf_go_bytes key, wharf_go_bytes value) {
  return wharf_put(txn, table, bytes_of(key), bytes_of(value));
}

wharf_status wharf_go_erase(wharf_txn* txn, wharf_table table, wharf_go_bytes key) {
  return wharf_erase(txn, table, bytes_of(key));
}

wharf_status wharf_go_add(wharf_txn* txn, wharf_table table, wharf_go_bytes key, int64_t amount) {
  return wharf_add(txn, table, bytes_of(key), amount);
}

wharf_status wharf_go_scan(wharf_txn* txn, wharf_table table, wharf_go_range range, wharf_cursor** cursor) {
  const wharf_bytes begin = bytes_of(range.begin), end = bytes_of(range.end);
  return wharf_scan(txn, table, &begin, range.has_end ? &end : NULL, cursor);
}

wharf_status wharf_go_erase_range(wharf_txn* txn, wharf_table table, wharf_go_range range) {
  const wharf_bytes begin = bytes_of(range.begin), end = bytes_of(range.end);
  return wharf_erase_range(txn, table, &begin, range.has_end ? &end : NULL);
}

wharf_status wharf_go_wait_for_change(wharf_db* db, wharf_table table, wharf_go_range range,
                                      wharf_position* position) {
  const wharf_bytes begin = bytes_of(range.begin), end = bytes_of(range.end);
  return wharf_wait_for_change(db, table, &begin, range.has_end ? &end : NULL, WHARF_NO_TIMEOUT, position,
                               NULL);
}
