/* Records for C. Each function does what its namesake in records.h does, under the rules of wharf_c.h. */
#ifndef WHARF_RECORDS_C_H
#define WHARF_RECORDS_C_H

#include "wharf/wharf_c.h"

#ifdef __cplusplus
extern "C" {
#endif
#pragma GCC visibility push(default)

typedef struct wharf_records wharf_records;
typedef struct wharf_record wharf_record;
typedef struct wharf_found wharf_found;

enum { WHARF_NULL = 0, WHARF_INTEGER = 1, WHARF_REAL = 2, WHARF_TEXT = 3, WHARF_BLOB = 4 };

typedef struct wharf_value {
  int type; /* says which member counts */
  int64_t integer;
  double real;
  wharf_bytes bytes; /* of text or a blob. Those of a record are followed by a zero byte */
} wharf_value;

typedef struct wharf_field {
  const char* column;
  wharf_value value;
} wharf_field;

wharf_status wharf_records_define(wharf_db* db, const char* name, const char* definition,
                                  wharf_records** records);
wharf_status wharf_records_open(wharf_txn* txn, const char* name, wharf_records** records);
void wharf_records_close(wharf_records* records); /* accepts NULL */

/* Free each record that these give. `record` may be NULL if you do not want it. Where there is no such record they
 * return WHARF_ABSENT. */
wharf_status wharf_records_get(wharf_records* records, wharf_txn* txn, const wharf_value* key,
                               size_t key_count, wharf_record** record);
wharf_status wharf_records_insert(wharf_records* records, wharf_txn* txn, const wharf_field* fields,
                                  size_t field_count, wharf_record** record);
wharf_status wharf_records_put(wharf_records* records, wharf_txn* txn, const wharf_field* fields,
                               size_t field_count, wharf_record** record);
wharf_status wharf_records_update(wharf_records* records, wharf_txn* txn, const wharf_value* key,
                                  size_t key_count, const wharf_field* changes, size_t change_count,
                                  wharf_record** record);
wharf_status wharf_records_erase(wharf_records* records, wharf_txn* txn, const wharf_value* key,
                                 size_t key_count);
/* `row` may be NULL. WHARF_ABSENT if the table has since been dropped, or left out of the feed for a while. */
wharf_status wharf_records_decode(wharf_records* records, wharf_db* db, wharf_point commit, wharf_bytes key,
                                  const wharf_bytes* row, wharf_record** record);

/* `order_by`, `begin` and `end` may be NULL. Do not call wharf_found_next once `txn` has been freed. */
wharf_status wharf_records_find(wharf_records* records, wharf_txn* txn, const wharf_field* where,
                                size_t where_count, const char* order_by, const wharf_value* begin,
                                const wharf_value* end, int reverse, wharf_found** found);
/* The same, where `order_by` is also at most `through`, unless that is NULL. */
wharf_status wharf_records_find_through(wharf_records* records, wharf_txn* txn, const wharf_field* where,
                                        size_t where_count, const char* order_by, const wharf_value* begin,
                                        const wharf_value* end, const wharf_value* through, int reverse,
                                        wharf_found** found);
wharf_status wharf_found_next(wharf_found* found, wharf_record** record);
void wharf_found_close(wharf_found* found); /* accepts NULL */

wharf_status wharf_records_sweep(wharf_records* records, wharf_db* db, uint64_t* erased);
wharf_status wharf_records_drop_index(wharf_records* records, wharf_txn* txn, const char* index);
wharf_status wharf_records_drop(wharf_records* records, wharf_txn* txn);

/* What these fill in lasts until the record is freed. Places count from 0, and past the last is WHARF_ABSENT. */
wharf_status wharf_record_value(const wharf_record* record, const char* column, wharf_value* value);
wharf_status wharf_record_field(const wharf_record* record, size_t place, wharf_field* field);
void wharf_record_free(wharf_record* record); /* accepts NULL */

#pragma GCC visibility pop
#ifdef __cplusplus
}
#endif

#endif
