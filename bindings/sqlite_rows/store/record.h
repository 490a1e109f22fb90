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
void read_values(Bytes record, std::vector<Value>& values);  // the same, in place of those

// Makes records in the shortest form, which is the one that SQLite writes. It keeps its memory from one to the next.
class RecordWriter {
 public:
  void add(const Value& value);           // a null or a number
  void add_bytes(int type, size_t size);  // a text or a blob, which has just been appended to `body`
  std::string& body() { return body_; }
  void start();
  void append_to(std::string& record) const;

 private:
  std::string types_;
  std::string body_;
};

void append_big_endian(std::string& to, uint64_t number, size_t bytes);
uint64_t big_endian(Bytes bytes);

}  // namespace wharf::sqlite_rows
