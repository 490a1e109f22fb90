#include "engines/sql/tables.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <charconv>

#include "gateway/schema.h"

namespace bench::sql {
namespace {

using Column = Table::Column;
using Columns = std::vector<Column>;

struct Layout {
  Columns key;
  Columns value;
  enum { loaded, added, either } rows = either;
};

Layout layout_of(const std::string& table) {
  const Column filler{"filler", Column::blob};
  const Columns stamp{{"clock"}, {"worker", Column::integer, 4}, {"sequence", Column::integer, 4}};
  const auto code = [](const char* name) {
    return Column{name, Column::text, gateway::Container::key_bytes};
  };
  if (table == "containers") return {{code("code")}, {{"moves"}, {"holds"}, filler}, Layout::loaded};
  if (table == "accounts") return {{{"id"}}, {{"balance"}, filler}, Layout::loaded};
  if (table == "events") return {stamp, {{"container"}, {"moves"}, filler}, Layout::added};
  if (table == "ledger") return {stamp, {{"payer"}, {"payee"}, {"amount"}, filler}, Layout::added};
  if (table == "holds") return {{code("container"), {"slot", Column::integer, 1}}, {filler}, Layout::added};
  return {{{"k", Column::blob}}, {{"v", Column::blob}}};
}

// `pattern` is formatted with each column's name and the number of its parameter.
std::string listed(const Columns& columns, const char* pattern = "{0}", size_t first = 1,
                   const char* separator = ", ") {
  std::vector<std::string> items;
  for (const Column& column : columns)
    items.push_back(fmt::format(fmt::runtime(pattern), column.name, first++));
  return fmt::to_string(fmt::join(items, separator));
}

void join(std::string& bytes, const Row& row, int first, const Columns& columns) {
  bytes.clear();
  for (const Column& column : columns) {
    if (column.type != Column::integer) {
      bytes += row.bytes(first++);
    } else {
      const uint64_t word = htobe64(row.integer(first++));
      bytes.append(reinterpret_cast<const char*>(&word + 1) - column.bytes, column.bytes);
    }
  }
}

bool is_one_container(KeyRange range) {
  uint64_t number = 0;
  if (range.begin.size() != gateway::Container::key_bytes) return false;
  std::from_chars(range.begin.data() + 4, range.begin.data() + range.begin.size(), number);
  return range.end == gateway::Container::key_of(number + 1);
}

}  // namespace

Table::Table(const std::string& name) : name_(name) {
  const Layout layout = layout_of(name);
  key_columns_ = layout.key;
  value_columns_ = layout.value;
  const size_t next = layout.key.size() + 1;
  const std::string key = listed(layout.key);
  const std::string is_key = listed(layout.key, "{0} = ?{1}", 1, " AND ");
  const std::string assignments = listed(layout.value, "{0} = ?{1}", next);
  const std::string select = fmt::format("SELECT {} FROM {}", column_names(), name);
  const std::string from = fmt::format("{} WHERE ({}) >= ({})", select, key, listed(layout.key, "?{1}"));
  get_ = {fmt::format("SELECT {} FROM {} WHERE {}", listed(layout.value), name, is_key)};
  insert_ = {fmt::format("INSERT INTO {}({}) VALUES ({}, {})", name, column_names(),
                         listed(layout.key, "?{1}"), listed(layout.value, "?{1}", next))};
  put_ = insert_;
  if (layout.rows == Layout::loaded)
    put_ = {fmt::format("UPDATE {} SET {} WHERE {}", name, assignments, is_key)};
  if (layout.rows == Layout::either)
    put_.text += fmt::format(" ON CONFLICT ({}) DO UPDATE SET {}", key, assignments);
  erase_ = {fmt::format("DELETE FROM {} WHERE {}", name, is_key)};
  scan_from_ = {fmt::format("{} ORDER BY {}", from, key)};
  scan_between_ = {
      fmt::format("{} AND ({}) < ({}) ORDER BY {}", from, key, listed(layout.key, "?{1}", next), key)};
  scan_from_end_ = {fmt::format("{} ORDER BY {} LIMIT ?1", select, listed(layout.key, "{0} DESC"))};
  if (name == "holds") scan_container_ = {select + " WHERE container = ?1 ORDER BY slot"};
}

std::string Table::column_names() const {
  return listed(key_columns_) + ", " + listed(value_columns_);
}

std::string Table::definition(const Dialect& dialect, bool has_ids) const {
  const bool is_key_id = key_columns_[0].name == "id";
  has_ids &= !is_key_id;
  std::string text = fmt::format("CREATE TABLE IF NOT EXISTS {}(", name_);
  if (has_ids) text += fmt::format("id {}, ", dialect.chosen_id);
  for (const Columns* const columns : {&key_columns_, &value_columns_}) {
    for (const Column& column : *columns)
      text += fmt::format("{} {} NOT NULL, ", column.name,
                          std::array{dialect.integer, dialect.text, dialect.blob}[column.type]);
  }
  return text + fmt::format("{}({})){}", has_ids ? "UNIQUE" : "PRIMARY KEY", listed(key_columns_),
                            has_ids || is_key_id ? "" : dialect.after_keyed_table);
}

// The bound of a range may be short, and its missing columns are then the least that they can be.
void Table::split(Bytes bytes, std::span<const Column> columns) {
  for (const Column& column : columns) {
    const Bytes field = column.type == Column::blob ? bytes : bytes.substr(0, column.bytes);
    bytes.remove_prefix(field.size());
    if (column.type == Column::integer) {
      uint64_t number = 0;
      for (const char byte : field) number = number << 8 | static_cast<uint8_t>(byte);
      const bool is_key = columns.data() == key_columns_.data();  // which is unsigned
      values_.emplace_back(static_cast<int64_t>(is_key ? std::min<uint64_t>(number, INT64_MAX) : number));
    } else {
      values_.push_back(column.type == Column::text ? Value(Text{field}) : Value(field));
    }
  }
}

std::span<const Value> Table::values_of(Bytes key, Bytes value) {
  values_.clear();
  split(key, key_columns_);
  split(value, value_columns_);
  return values_;
}

std::optional<Bytes> Table::get(Session& session, Bytes key) {
  bool is_found = false;
  values_.clear();
  split(key, key_columns_);
  session.run(get_, values_, [&](const Row& row) {
    join(value_, row, 0, value_columns_);
    is_found = true;
  });
  return is_found ? std::optional<Bytes>(value_) : std::nullopt;
}

void Table::visit_rows(Session& session, Query& query, const Visitor& visit) {
  session.run(query, values_, [&](const Row& row) {
    join(key_, row, 0, key_columns_);
    join(value_, row, static_cast<int>(key_columns_.size()), value_columns_);
    visit(key_, value_);
  });
}

void Table::scan(Session& session, KeyRange range, const Visitor& visit) {
  if (!scan_container_.text.empty() && is_one_container(range)) {
    values_ = {Text{range.begin}};
    return visit_rows(session, scan_container_, visit);
  }
  values_.clear();
  split(range.begin, key_columns_);
  if (!range.end.empty()) split(range.end, key_columns_);
  visit_rows(session, range.end.empty() ? scan_from_ : scan_between_, visit);
}

void Table::scan_backward(Session& session, uint64_t rows_max, const Visitor& visit) {
  values_ = {static_cast<int64_t>(std::min<uint64_t>(rows_max, INT64_MAX))};
  visit_rows(session, scan_from_end_, visit);
}

void Table::erase(Session& session, Bytes key) {
  values_.clear();
  split(key, key_columns_);
  session.run(erase_, values_, {});
}

}  // namespace bench::sql
