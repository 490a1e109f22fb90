// For a binding that hands a Records to another process.
#pragma once

#include "wharf/records.h"

namespace wharf::records {

// What decides the names that a program sees, and which columns its `put` keeps.
struct ProgramsView {
  std::vector<std::string> defined_columns;
  bool is_whole = false;
  std::string pending_definition;
  std::vector<std::string> columns_at_start;
};

ProgramsView view_of(const Records& records);
// Unlike Records::define it stores nothing, so it brings back no index or column that has been dropped since.
Records open_copy(Snapshot& snapshot, std::string_view name, ProgramsView view);

}  // namespace wharf::records
