// A table of records is several plain tables and a row of the catalogue. In a dump they move together or not at all.
#pragma once

#include <map>

#include "wharf/records.h"

namespace wharf::cli {

bool has_records_called(Snapshot& snapshot, std::string_view name);
bool belongs_to_records(Snapshot& snapshot, const std::string& table);

// A table to dump, or some of its rows.
struct DumpPart {
  std::string table;
  Range range{};
};
// That table. If it holds records, also their definition and indexes.
std::vector<DumpPart> parts_of(Snapshot& snapshot, const std::string& table);

// The records that one load brings.
class LoadedRecords {
 public:
  void admit(Snapshot& before, const std::string& table);  // once for each, before its rows
  void note_row(const std::string& table, Bytes key, Bytes value);
  // Whether that row is a definition which the database has. Running programs know their tables by the stored one.
  bool has_definition(const std::string& table, Bytes key) const;
  // Refuses records that are incomplete, or that would replace or mix with those of the database.
  void check() const;
  // For a bulk load to commit with. Errc::conflict if any of their definitions has changed since the load began.
  std::map<std::string, Table> create_guards(Transaction& transaction) const;

 private:
  struct Loaded {
    bool had_rows;
    uint64_t rows = 0;
    bool is_unfinished = false;  // an index that is yet to be built, as after a salvage
  };
  void check_definition(const records::Schema& schema) const;

  std::map<std::string, Loaded> tables_;
  // Rows of the catalogue.
  std::map<std::string, std::string> old_definitions_, new_definitions_;
};

}  // namespace wharf::cli
