// Records: tables with typed columns, compound keys, indexes and expiry (docs/guide/records.md).
//
// They are stored as rows of ordinary tables, so they share transactions with plain rows, and two transactions
// conflict only if they touch the same records. A call that fails has changed no record.
#pragma once

#include <variant>

#include "wharf/wharf.h"

namespace wharf::records {

inline constexpr size_t name_bytes_max = 128;
inline constexpr size_t columns_max = 1000;
inline constexpr size_t index_columns_max = 16;  // of the primary key too

using Null = std::monostate;

struct Blob {
  std::string bytes;
  bool operator==(const Blob&) const = default;
};

using Value = std::variant<Null, int64_t, double, std::string, Blob>;
enum class Type { null, integer, real, text, blob };  // in the order of Value's alternatives

WHARF_API std::string_view to_string(Type type) noexcept;

struct Column {
  std::string name;
  Type type = Type::null;
  bool not_null = false;
  Value default_value;
  bool operator==(const Column&) const = default;
};

struct Index {
  std::vector<size_t> columns;  // places in Schema::columns
  bool unique = false;
  bool ready = false;  // until it is built, writers keep it up to date but `find` does not use it
  bool operator==(const Index&) const = default;
};

struct WHARF_API Schema {
  [[nodiscard]] size_t place_of(std::string_view column) const;  // Errc::invalid_argument if there is none
  // The columns by which that index sorts its records: its own, and then the primary key's unless it is unique.
  [[nodiscard]] std::vector<size_t> order_of(const Index& index) const;
  bool operator==(const Schema&) const = default;

  std::string name;
  std::vector<Column> columns;
  std::vector<size_t> key;
  std::vector<Index> indexes;
  std::optional<size_t> expiry;  // the column that holds the time at which a record expires
};

// A copy of one record, with a value for each column of its schema.
struct WHARF_API Record {
  const Value& operator[](std::string_view column) const { return values[schema->place_of(column)]; }
  // These give Errc::invalid_argument if the value is null or of another type.
  [[nodiscard]] int64_t integer(std::string_view column) const;
  [[nodiscard]] double real(std::string_view column) const;
  [[nodiscard]] const std::string& text(std::string_view column) const;
  [[nodiscard]] const std::string& blob(std::string_view column) const;

  std::shared_ptr<const Schema> schema;
  std::vector<Value> values;
};

struct Field {
  std::string column;
  Value value;
};
using Fields = std::vector<Field>;
using Key = std::vector<Value>;  // a value for each column of the primary key

// The primary key or an index must start with the columns of `where`, in any order, and go on with `order_by`.
struct Query {
  Fields where;
  std::string order_by;
  // Bounds on `order_by`: at least `begin`, below `end`, and at most `through`. Any bound leaves out nulls.
  std::optional<Value> begin, end, through;
  bool reverse = false;
  uint64_t limit = UINT64_MAX;
};

// The records that a query finds. Its snapshot or transaction must not be moved or destroyed while it is in use.
class WHARF_API Found {
 public:
  Found(Found&&) noexcept;
  Found& operator=(Found&&) noexcept;
  ~Found();

  std::optional<Record> next();

  struct Iterator {
    Found* found;
    std::optional<Record> record;
    Record& operator*() { return record.value(); }
    void operator++() { record = found->next(); }
    bool operator==(std::default_sentinel_t /*end*/) const { return !record; }
  };
  Iterator begin() { return {this, next()}; }
  static std::default_sentinel_t end() { return {}; }

  struct State;
  explicit Found(std::unique_ptr<State> state);

 private:
  std::unique_ptr<State> state_;
};

// Names a table of records, in any transaction of any thread on the same database. Each call follows the
// table's definition as that transaction sees it. It does not keep the database open.
class WHARF_API Records {
 public:
  // Creates the table, or gives it the columns and indexes of `definition` that it lacks, beside live writers.
  // For example: "id integer primary key, email text not null unique, joined real, index(joined)".
  // If a new index is refused, the new columns stay, since other programs may have filled them meanwhile.
  // "rename column a to b" and "drop column c" change columns. On a standby, changes of columns are stored with the first write.
  static Records define(Database& database, std::string_view name, std::string_view definition);
  static Records open(Snapshot& snapshot, std::string_view name);  // Errc::not_found if there is none
  static std::vector<std::string> names(Snapshot& snapshot);

  [[nodiscard]] std::shared_ptr<const Schema> schema(Snapshot& snapshot) const;
  [[nodiscard]] std::optional<Record> get(Snapshot& snapshot, Key key) const;
  [[nodiscard]] Found find(Snapshot& snapshot, Query query = {}) const;
  // The record that a key and a value of the table "records/NAME" stand for, in that commit of the feed. With no value it has
  // only the key's columns. None if the table has since been dropped, or left out of the feed for a while.
  [[nodiscard]] std::optional<Record> decode(Database& database, Point commit, Bytes key,
                                             std::optional<Bytes> row) const;

  // These return the record as it is stored. A duplicate or a forbidden null is Errc::constraint, and a wrong type
  // or column Errc::invalid_argument. If the key is one integer and is left out, they choose a new id.
  Record insert(Transaction& transaction, Fields fields) const;
  // Replaces any record with that key, but keeps the columns that this program's definition does not name. Without a
  // whole definition, it refuses to reset a column that it is not given.
  Record put(Transaction& transaction, Fields fields) const;
  std::optional<Record> update(Transaction& transaction, Key key,
                               Fields changes) const;   // nullopt if there is none
  bool erase(Transaction& transaction, Key key) const;  // whether there was one

  uint64_t sweep(Database& database) const;  // erases the expired records, and counts them
  void drop_index(Transaction& transaction,
                  std::string_view index) const;  // such as "index(joined)" or "unique(email)"
  void drop(Transaction& transaction) const;

  class State;
  explicit Records(std::shared_ptr<State> state) : state_(std::move(state)) {}
  [[nodiscard]] const State& state() const { return *state_; }

 private:
  std::shared_ptr<State> state_;
};

}  // namespace wharf::records
