// Reads a definition, which is written like the inside of SQL's CREATE TABLE, and adds it to a schema.
#include <strings.h>

#include <algorithm>
#include <charconv>
#include <utility>

#include "records/schema.h"

namespace wharf::records {
namespace {

using Names = std::vector<std::string_view>;

struct Definition {
  std::vector<Column> columns;
  std::vector<Names> keys, expiries;
  std::vector<std::pair<Names, bool>> indexes;  // with whether each is unique
  std::vector<std::pair<std::string, std::string>> renames;
  Names drops;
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
    if (skip({"drop", "column"})) return into.drops.push_back(name());
    if (skip({"rename", "column"})) {
      const std::string_view from = name();
      if (!skip({"to"})) expected("\"to\" and the new name");
      return void(into.renames.emplace_back(from, name()));
    }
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

size_t live_place_of(const StoredSchema& schema, std::string_view name) {
  const std::optional<size_t> place = schema.find_place(name);
  if (!place) fail(schema, "there is no column " + quoted_name(name));
  if (is_dropped(schema.columns[*place]))
    fail(schema, quoted_name(name) +
                     " was dropped, and its name cannot be used again; take it out of the definition");
  return *place;
}

std::vector<size_t> places_of(const StoredSchema& schema, const Names& names) {
  if (names.size() > index_columns_max)
    fail(schema, "a key or an index has at most 16 columns", Errc::limit_exceeded);
  std::vector<size_t> places;
  for (const std::string_view name : names) {
    if (std::ranges::count(names, name) > 1)
      fail(schema, quoted_name(name) + " is in one key or index twice");
    places.push_back(live_place_of(schema, name));
  }
  return places;
}

void rename_column(StoredSchema& schema, const std::string& from, const std::string& to) {
  const std::optional<size_t> old_place = schema.find_place(from), new_place = schema.find_place(to);
  if (new_place && old_place.value_or(*new_place) == new_place) return;
  Column& column = schema.columns[live_place_of(schema, from)];
  if (new_place || std::ranges::any_of(schema.columns, [&](const Column& other) {
        return &other != &column && is_alike(other.name, to);
      }))
    fail(schema, quoted_name(from) + " cannot be renamed to " + quoted_name(to) +
                     ", which is or was another column's name");
  schema.former_names.emplace(std::exchange(column.name, to), old_place.value());
}

// So a new table suits the same programs as one that was renamed.
void note_former_name(StoredSchema& schema, const std::string& from, const std::string& to) {
  const size_t place = live_place_of(schema, to);
  if (!schema.find_place(from)) schema.former_names.emplace(from, place);
  rename_column(schema, from, to);  // which refuses two columns
}

void drop_column(StoredSchema& schema, std::string_view name, const Knowledge& knowledge) {
  const std::optional<size_t> place = schema.find_place(name);
  if (!place || is_dropped(schema.columns[*place])) return;
  const auto has_it = [&](const std::vector<size_t>& places) {
    return std::ranges::count(places, *place) > 0;
  };
  if (std::ranges::any_of(knowledge.columns,
                          [&](const std::string& known) { return schema.find_place(known) == place; }))
    fail(schema, "the definition both has and drops " + quoted_name(name));
  if (has_it(schema.key) || schema.expiry == place)
    fail(schema, quoted_name(name) + " cannot be dropped, since the primary key or the expiry needs it");
  if (const auto index = std::ranges::find_if(schema.indexes, has_it, &Index::columns);
      index != schema.indexes.end())
    fail(schema, quoted_name(name) + " is in the index on " + column_list(schema, index->columns) +
                     "; drop that first");
  schema.former_names.emplace(std::exchange(schema.columns[*place], {}).name, *place);
}

void add_column(StoredSchema& schema, const Schema& existing, Column column) {
  if (schema.former_names.contains(column.name))
    column.name = schema.columns[live_place_of(schema, column.name)].name;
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

void set_key(StoredSchema& schema, const std::vector<Names>& keys) {
  for (const Names& names : keys) {
    if (!schema.key.empty() && schema.key != places_of(schema, names))
      fail(schema,
           "the primary key is already " + column_list(schema, schema.key) + ", and cannot be changed");
    schema.key = places_of(schema, names);
  }
  if (schema.key.empty()) fail(schema, "a new table needs a primary key, such as \"id integer primary key\"");
  for (const size_t place : schema.key) schema.columns[place].not_null = true;
}

void set_expiry(StoredSchema& schema, const Names& names) {
  const size_t place = live_place_of(schema, names.front());
  if (names.size() > 1 || schema.columns[place].type > Type::real || schema.expiry.value_or(place) != place)
    fail(schema, "records expire by one integer or real column, which cannot be changed");
  schema.expiry = place;
}

}  // namespace

Defined apply_definition(const StoredSchema& existing, std::string_view definition) {
  if (!is_name(existing.name))
    fail(existing, "a name has up to 128 letters, digits and underscores, and starts with no digit");
  Definition read = Parser(existing, definition).read();
  Defined defined{existing};
  StoredSchema& schema = defined.schema;
  const bool is_new = existing.columns.empty();
  for (const auto& [from, to] : read.renames) {
    if (!is_new) rename_column(schema, from, to);
  }
  for (Column& column : read.columns) {
    defined.knowledge.columns.push_back(column.name);
    add_column(schema, existing, std::move(column));
  }
  for (auto rename = read.renames.rbegin(); is_new && rename != read.renames.rend(); ++rename)
    note_former_name(schema, rename->first, rename->second);
  defined.knowledge.is_whole = !read.keys.empty();
  set_key(schema, read.keys);
  for (const Names& names : read.expiries) set_expiry(schema, names);
  for (const auto& [names, unique] : read.indexes) {
    const Index index{places_of(schema, names), unique, is_new};
    const auto same = std::ranges::find_if(schema.indexes, [&](const Index& old) {
      return old.columns == index.columns && old.unique == index.unique;
    });
    defined.indexes.push_back(same - schema.indexes.begin());
    if (same == schema.indexes.end()) schema.indexes.push_back(index);
  }
  for (const std::string_view name : read.drops) drop_column(schema, name, defined.knowledge);
  return defined;
}

}  // namespace wharf::records
