// The gateway's rows as tables with columns, so that its checks read through SQL what its transactions wrote in SQL.
#pragma once

#include "engines/sql/session.h"

namespace bench::sql {

struct Dialect {
  std::string integer = "INTEGER";
  std::string text = "TEXT";
  std::string blob = "BLOB";
  std::string chosen_id = "INTEGER PRIMARY KEY";
  std::string after_keyed_table = " WITHOUT ROWID";
};

// Any table that is not the gateway's has a blob for its key and one for its value.
class Table {
 public:
  struct Column {
    enum Type { integer, text, blob };
    std::string name;
    Type type = integer;
    size_t bytes = sizeof(uint64_t);  // in the key or the value. A blob takes all that are left
  };

  explicit Table(const std::string& name);

  const std::string& name() const { return name_; }
  std::string column_names() const;
  // With `has_ids`, the database chooses an id for each row, and the key is a unique index. An account's key is its id.
  std::string definition(const Dialect& dialect, bool has_ids) const;
  // They point into the arguments, and last until the next call.
  std::span<const Value> values_of(Bytes key, Bytes value);

  std::optional<Bytes> get(Session& session, Bytes key);
  void scan(Session& session, KeyRange range, const Visitor& visit);
  void scan_backward(Session& session, uint64_t rows_max, const Visitor& visit);
  void insert(Session& session, Bytes key, Bytes value) { session.run(insert_, values_of(key, value), {}); }
  // The statement that a program would use: UPDATE where the rows were loaded, and INSERT where they are only added.
  void put(Session& session, Bytes key, Bytes value) { session.run(put_, values_of(key, value), {}); }
  void erase(Session& session, Bytes key);

 private:
  void split(Bytes bytes, std::span<const Column> columns);
  void visit_rows(Session& session, Query& query, const Visitor& visit);

  std::string name_;
  std::vector<Column> key_columns_;
  std::vector<Column> value_columns_;
  Query get_, insert_, put_, erase_, scan_from_, scan_between_, scan_from_end_, scan_container_;
  std::vector<Value> values_;
  std::string key_, value_;
};

}  // namespace bench::sql
