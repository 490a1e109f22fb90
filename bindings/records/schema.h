// What a schema allows, and how a definition adds to one.
#pragma once

#include "records/encoding.h"

namespace wharf::records {

[[noreturn]] void fail(const Schema& schema, const std::string& cause, Errc code = Errc::invalid_argument);
std::string quoted_name(std::string_view name);
std::string column_list(const Schema& schema, const std::vector<size_t>& places);  // such as "(code, slot)"

// Refuses a value that is neither null nor of the column's type. An integer serves as a real that equals it.
Value as_type_of(const Schema& schema, const Column& column, Value value);

struct Defined {
  Schema schema;
  std::vector<size_t> indexes;  // the places of those that the definition asks for
  // The columns that it names, if it describes a whole table. One with no primary key only adds to a table.
  std::vector<std::string> known_columns;
};
// `existing` has only its name if the table is new.
Defined apply_definition(const Schema& existing, std::string_view definition);

}  // namespace wharf::records
