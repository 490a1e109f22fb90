// SQLite's records (https://sqlite.org/fileformat.html#record_format).
#pragma once

#include <span>
#include <string>
#include <vector>

#include "sqlite_rows/store/calls.h"
#include "wharf/wharf.h"

namespace wharf::sqlite_rows {

using Value = RowsValue;

// The values point into the record. Errc::corrupt if it is not one.
std::vector<Value> values_of(Bytes record);
// In the shortest form, which is the one that SQLite writes.
std::string record_of(std::span<const Value> values);

void append_big_endian(std::string& to, uint64_t number, size_t bytes);
uint64_t big_endian(Bytes bytes);

}  // namespace wharf::sqlite_rows
