// Keys whose bytes sort as SQLite sorts their values. This is a stored format; docs/internals/sql-on-rows.md gives it.
//
// No field's bytes are the start of another's, so the entries that begin with some values are those whose keys begin with
// their bytes. No key begins with 0x00 or 0xff.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "sqlite_rows/store/record.h"

namespace wharf::sqlite_rows {

std::string key_of_rowid(int64_t rowid);
void set_key_of_rowid(std::string& key, int64_t rowid);
int64_t rowid_of_key(Bytes key);

// What is known of the key, or the start of the keys, for the first values of an entry.
struct KeyPrefix {
  size_t fields = 0;
  bool is_whole = false;  // so at most one entry has it
};
// A key has the first `key_fields`. If one of those is null it has all, since nulls may repeat in a unique index.
KeyPrefix set_key(std::string& key, std::span<const Value> values, std::span<const RowsField> fields,
                  size_t key_fields);

// The record that a key spells. That is the entry's own, unless the key leaves something out: a field, a letter's case,
// trailing spaces, or that a whole number is a real.
void append_record_of_key(std::string& record, Bytes key, RecordWriter& writer);

}  // namespace wharf::sqlite_rows
