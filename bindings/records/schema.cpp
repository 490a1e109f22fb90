#include "records/schema.h"

#include <algorithm>
#include <array>
#include <cmath>

namespace wharf::records {
namespace {

template <Type type>
const auto& value_as(const Record& record, std::string_view column) {
  const Value& value = record[column];
  if (type_of(value) != type) {
    fail(*record.schema, "this record's " + quoted_name(column) + " is " +
                             std::string(to_string(type_of(value))) + ", not " +
                             std::string(to_string(type)));
  }
  return std::get<static_cast<size_t>(type)>(value);
}

}  // namespace

std::string_view to_string(Type type) noexcept {
  constexpr std::array names = {"null", "integer", "real", "text", "blob"};
  return names[static_cast<size_t>(type)];
}

std::string quoted_name(std::string_view name) {
  return '"' + std::string(name.substr(0, name_bytes_max)) + (name.size() > name_bytes_max ? "...\"" : "\"");
}

void fail(const Schema& schema, const std::string& cause, Errc code) {
  throw Error(code, "records " + quoted_name(schema.name) + ": " + cause);
}

std::string column_list(const Schema& schema, const std::vector<size_t>& places) {
  std::string text;
  for (const size_t place : places) text += (text.empty() ? "" : ", ") + schema.columns[place].name;
  return '(' + text + ')';
}

Value as_type_of(const Schema& schema, const Column& column, Value value) {
  if (const auto* whole = std::get_if<int64_t>(&value); whole != nullptr && column.type == Type::real) {
    const auto real = static_cast<double>(*whole);
    if (real >= 0x1p63 || static_cast<int64_t>(real) != *whole)
      fail(schema,
           quoted_name(column.name) + " is real, and cannot hold " + std::to_string(*whole) + " exactly");
    return real;
  }
  if (type_of(value) != Type::null && type_of(value) != column.type) {
    fail(schema, quoted_name(column.name) + " is " + std::string(to_string(column.type)) +
                     ", but was given " + std::string(to_string(type_of(value))));
  }
  if (type_of(value) == Type::real && std::isnan(std::get<double>(value)))
    fail(schema, quoted_name(column.name) + " was given NaN, which has no order; use null");
  return value;
}

size_t Schema::place_of(std::string_view column) const {
  const auto found = std::ranges::find(columns, column, &Column::name);
  if (found == columns.end()) fail(*this, "there is no column " + quoted_name(column));
  return found - columns.begin();
}

std::optional<size_t> StoredSchema::find_place(std::string_view column) const {
  if (const auto found = std::ranges::find(columns, column, &Column::name); found != columns.end())
    return found - columns.begin();
  const auto former = former_names.find(column);
  return former == former_names.end() ? std::nullopt : std::optional(former->second);
}

std::vector<size_t> Schema::order_of(const Index& index) const {
  std::vector<size_t> order = index.columns;
  if (!index.unique) order.insert(order.end(), key.begin(), key.end());
  return order;
}

int64_t Record::integer(std::string_view column) const {
  return value_as<Type::integer>(*this, column);
}

double Record::real(std::string_view column) const {
  return value_as<Type::real>(*this, column);
}

const std::string& Record::text(std::string_view column) const {
  return value_as<Type::text>(*this, column);
}

const std::string& Record::blob(std::string_view column) const {
  return value_as<Type::blob>(*this, column).bytes;
}

}  // namespace wharf::records
