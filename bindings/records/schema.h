// What a schema allows, and how a definition adds to one.
#pragma once

#include <map>

#include "records/encoding.h"

namespace wharf::records {

[[noreturn]] void fail(const Schema& schema, const std::string& cause, Errc code = Errc::invalid_argument);
std::string quoted_name(std::string_view name);
std::string column_list(const Schema& schema, const std::vector<size_t>& places);  // such as "(code, slot)"

// Refuses a value that is neither null nor of the column's type. An integer serves as a real that equals it.
Value as_type_of(const Schema& schema, const Column& column, Value value);

// A dropped column keeps its place, since rows and the names of indexes go by places. It has no name and no type.
struct StoredSchema : Schema {
  std::optional<size_t> find_place(std::string_view column) const;  // by its name or a former one
  bool operator==(const StoredSchema&) const = default;

  // The places of renamed and dropped columns. Older programs still give these names, so no other column may take one.
  std::map<std::string, size_t, std::less<>> former_names{};
};

inline bool is_dropped(const Column& column) {
  return column.type == Type::null;
}

// What a program's definition shows that it knows of a table.
struct Knowledge {
  std::vector<std::string> columns;
  bool is_whole = false;  // it knows no others. A definition with no primary key only adds to a table
};

struct Defined {
  StoredSchema schema;
  std::vector<size_t> indexes;  // the places of those that the definition asks for
  Knowledge knowledge;
};
// `existing` has only its name if the table is new.
Defined apply_definition(const StoredSchema& existing, std::string_view definition);

}  // namespace wharf::records
