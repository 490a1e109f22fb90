// How the tables of records (bindings/records) are named and marked, which a salvage and the feed must know too.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace wharf::records {

// It has each definition under its records' name, and starts the names of all their tables.
inline constexpr std::string_view catalogue_name = "records/";

// An index that is being built keeps how far it has got in its own table, under this key, which no
// entry has. Whoever defines the index next goes on from there. An empty value, which a salvage may leave, starts it afresh.
inline constexpr std::string_view progress_key;

inline std::string rows_table_name(std::string_view records) {
  return std::string(catalogue_name).append(records);
}

// For any other table of theirs, such as an index.
inline std::string side_table_name(std::string_view records, std::string_view part) {
  return rows_table_name(records).append("/").append(part);
}

// The name of the records that a table would belong to. Its own starts with the catalogue's.
inline std::string owner_of(std::string_view table) {
  table.remove_prefix(catalogue_name.size());
  return std::string(table.substr(0, table.find('/')));
}

// The same for any table. Nullopt for a plain one, and for the catalogue.
inline std::optional<std::string> find_owner(std::string_view table) {
  if (!table.starts_with(catalogue_name) || table == catalogue_name) return std::nullopt;
  return owner_of(table);
}

}  // namespace wharf::records
