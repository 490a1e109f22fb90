// Reads a definition, which is written like the inside of SQL's CREATE TABLE, and adds it to a schema.
#include <strings.h>

#include <algorithm>
#include <charconv>

#include "records/schema.h"

namespace wharf::records {
namespace {

using Names = std::vector<std::string_view>;

struct Definition {
  std::vector<Column> columns;
  std::vector<Names> keys, expiries;
  std::vector<std::pair<Names, bool>> indexes;  // with whether each is unique
};

bool is_digit(char next) {
  return next >= '0' && next <= '9';
}

bool is_in_name(char next) {
  return is_digit(next) || ((next | 0x20) >= 'a' && (next | 0x20) <= 'z') || next == '_' ||
         (next & 0x80) != 0;
}

bool is_name(std::string_view text) {
  return !text.empty() && text.size() <= name_bytes_max && !is_digit(text[0]) &&
         std::ranges::all_of(text, is_in_name);
}

bool is_alike(std::string_view one, std::string_view other) {
  return one.size() == other.size() &&
         (one.empty() || strncasecmp(one.data(), other.data(), one.size()) == 0);
}

class Parser {
 public:
  Parser(const Schema& schema, std::string_view text) : schema_(&schema), rest_(text) { advance(); }

  Definition read() {
    Definition definition;
    do {
      read_clause(definition);
    } while (skip({","}) && !token_.empty());
    if (!token_.empty()) expected("a comma, not null, default, unique or primary key");
    return definition;
  }

 private:
  void read_clause(Definition& into) {
    if (skip({"primary", "key", "("})) return into.keys.push_back(names());
    if (skip({"index", "("})) return into.indexes.push_back({names(), false});
    if (skip({"unique", "("})) return into.indexes.push_back({names(), true});
    if (skip({"expire", "("})) return into.indexes.push_back({into.expiries.emplace_back(names()), false});
    const std::string_view column_name = name();
    Column& column = into.columns.emplace_back(Column{std::string(column_name), type()});
    for (;;) {
      if (skip({"not", "null"})) {
        column.not_null = true;
      } else if (skip({"default"})) {
        column.default_value = as_type_of(*schema_, column, literal(column.type));
      } else if (skip({"primary", "key"})) {
        into.keys.push_back({column_name});
      } else if (skip({"unique"})) {
        into.indexes.push_back({{column_name}, true});
      } else {
        return;
      }
    }
  }

  std::string_view name() {
    if (!is_name(token_)) expected("a column's name, of up to 128 letters, digits and underscores");
    return advance();
  }

  Names names() {
    Names list{name()};
    while (skip({","})) list.push_back(name());
    if (!skip({")"})) expected("a comma or a closing bracket");
    return list;
  }

  Type type() {
    for (const Type each : {Type::integer, Type::real, Type::text, Type::blob}) {
      if (skip({to_string(each)})) return each;
    }
    if (!skip({"int"})) expected("integer, real, text or blob");
    return Type::integer;
  }

  template <class Number>
  std::optional<Value> number() {
    Number parsed{};
    const auto [end, error] = std::from_chars(token_.begin(), token_.end(), parsed);
    if (error != std::errc() || end != token_.end()) return std::nullopt;
    advance();
    return parsed;
  }

  Value literal(Type wanted) {
    if (skip({"null"})) return {};
    if (std::optional<Value> whole = number<int64_t>()) return *whole;
    if (std::optional<Value> real = number<double>()) return *real;
    if (!token_.starts_with('\'')) expected("a number, or text in single quotes");
    const std::string_view spelt = advance();
    std::string text;
    for (size_t at = 1; at + 1 < spelt.size(); at += spelt[at] == '\'' ? 2 : 1) text += spelt[at];
    return wanted == Type::blob ? Value(Blob{text}) : Value(text);
  }

  bool skip(std::initializer_list<std::string_view> words) {
    Parser ahead = *this;
    for (const std::string_view word : words) {
      if (!is_alike(ahead.advance(), word)) return false;
    }
    *this = ahead;
    return true;
  }

  // Returns the token that it leaves.
  std::string_view advance() {
    rest_.remove_prefix(std::min(rest_.find_first_not_of(" \t\r\n"), rest_.size()));
    const std::string_view left = token_;
    token_ = rest_.substr(0, token_bytes());
    rest_.remove_prefix(token_.size());
    return left;
  }

  size_t token_bytes() const {
    if (rest_.empty()) return 0;
    size_t end = 0;
    for (; rest_.substr(end).starts_with('\''); ++end) {
      if ((end = rest_.find('\'', end + 1)) == std::string_view::npos)
        fail(*schema_, "the definition has a quote that is never closed");
    }
    if (end > 0) return end;
    if (is_digit(rest_[0]) || rest_[0] == '-' || rest_[0] == '.') return rest_.find_first_of(" \t\r\n,)");
    return std::max<size_t>(1, std::ranges::find_if_not(rest_, is_in_name) - rest_.begin());
  }

  [[noreturn]] void expected(const std::string& wanted) const {
    fail(*schema_, "the definition " + (token_.empty() ? "ends" : "has " + quoted_name(token_)) +
                       " where it needs " + wanted);
  }

  const Schema* schema_;
  std::string_view token_, rest_;
};

std::vector<size_t> places_of(const Schema& schema, const Names& names) {
  if (names.size() > index_columns_max)
    fail(schema, "a key or an index has at most 16 columns", Errc::limit_exceeded);
  std::vector<size_t> places;
  for (const std::string_view name : names) {
    if (std::ranges::count(names, name) > 1)
      fail(schema, quoted_name(name) + " is in one key or index twice");
    places.push_back(schema.place_of(name));
  }
  return places;
}

void add_column(Schema& schema, const Schema& existing, Column column) {
  const auto same = std::ranges::find_if(schema.columns,
                                         [&](const Column& old) { return is_alike(old.name, column.name); });
  const auto place = static_cast<size_t>(same - schema.columns.begin());
  if (place < existing.columns.size()) {
    column.not_null |= std::ranges::count(existing.key, place) > 0;
    if (column == *same) return;
    fail(schema, quoted_name(same->name) +
                     " exists, and its spelling, type, default and \"not null\" cannot be changed; add "
                     "another column");
  }
  if (same != schema.columns.end()) fail(schema, "the definition has " + quoted_name(column.name) + " twice");
  if (place == columns_max) fail(schema, "a table has at most 1000 columns", Errc::limit_exceeded);
  if (!existing.columns.empty() && column.not_null && type_of(column.default_value) == Type::null)
    fail(schema, "the new column " + quoted_name(column.name) +
                     " is not null, so it needs a default for the records that exist");
  schema.columns.push_back(std::move(column));
}

void set_key(Schema& schema, const std::vector<Names>& keys) {
  for (const Names& names : keys) {
    if (!schema.key.empty() && schema.key != places_of(schema, names))
      fail(schema,
           "the primary key is already " + column_list(schema, schema.key) + ", and cannot be changed");
    schema.key = places_of(schema, names);
  }
  if (schema.key.empty()) fail(schema, "a new table needs a primary key, such as \"id integer primary key\"");
  for (const size_t place : schema.key) schema.columns[place].not_null = true;
}

void set_expiry(Schema& schema, const Names& names) {
  const size_t place = schema.place_of(names.front());
  if (names.size() > 1 || schema.columns[place].type > Type::real || schema.expiry.value_or(place) != place)
    fail(schema, "records expire by one integer or real column, which cannot be changed");
  schema.expiry = place;
}

}  // namespace

Defined apply_definition(const Schema& existing, std::string_view definition) {
  if (!is_name(existing.name))
    fail(existing, "a name has up to 128 letters, digits and underscores, and starts with no digit");
  Definition read = Parser(existing, definition).read();
  Defined defined{existing};
  Schema& schema = defined.schema;
  for (Column& column : read.columns) {
    if (!read.keys.empty()) defined.known_columns.push_back(column.name);
    add_column(schema, existing, std::move(column));
  }
  set_key(schema, read.keys);
  for (const Names& names : read.expiries) set_expiry(schema, names);
  for (const auto& [names, unique] : read.indexes) {
    const Index index{places_of(schema, names), unique, existing.columns.empty()};
    const auto same = std::ranges::find_if(schema.indexes, [&](const Index& old) {
      return old.columns == index.columns && old.unique == index.unique;
    });
    defined.indexes.push_back(same - schema.indexes.begin());
    if (same == schema.indexes.end()) schema.indexes.push_back(index);
  }
  return defined;
}

}  // namespace wharf::records
