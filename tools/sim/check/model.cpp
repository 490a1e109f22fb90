#include "check/model.h"

#include <algorithm>

namespace wharf::sim {

std::optional<Model::Mismatch> Model::run(const Record& record, bool committing) {
  std::vector<Model> savepoints;
  for (const Operation& recorded : record.operations) {
    if (recorded.kind == Operation::savepoint) {
      savepoints.push_back(*this);
    } else if (recorded.kind == Operation::rollback) {
      *this = savepoints.at(recorded.begin);
    } else if (committing || !recorded.changes_rows() || recorded.table_id == table_ids_[recorded.table]) {
      // A write to a dropped table need not be refused before the commit.
      const Operation expected = apply(recorded);
      if (expected.table_id != recorded.table_id || expected.found != recorded.found ||
          expected.value != recorded.value) {
        return Mismatch{recorded, expected};
      }
    }
  }
  return std::nullopt;
}

// Returns the operation with the results that the model gives.
Operation Model::apply(Operation operation) {
  uint64_t& table_id = table_ids_[operation.table];
  if (operation.kind == Operation::create_table && table_id == 0) table_id = operation.table_id;
  if (operation.table_id != table_id) {
    return {.kind = Operation::find_table, .table = operation.table, .table_id = table_id};
  }
  Digest* row = rows(operation.table);
  if (operation.is_read()) {
    operation.found = no_key;
    for (Key step = 0; step < operation.end - operation.begin && operation.found == no_key; ++step) {
      const Key key =
          operation.kind == Operation::read_first ? operation.begin + step : operation.end - 1 - step;
      if (row[key] != absent) operation.found = key;
    }
    if (operation.value != not_fetched)
      operation.value = operation.found == no_key ? absent : row[operation.found];
  } else if (operation.kind == Operation::put) {
    row[operation.begin] = operation.value;
  } else if (operation.kind == Operation::add) {
    row[operation.begin] = std::max(row[operation.begin], zero_counter) + operation.value;
  } else if (operation.kind == Operation::erase) {
    std::fill(row + operation.begin, row + operation.end, absent);
  } else if (operation.kind == Operation::drop_table) {
    std::fill(row, row + keys_, absent);
    table_id = 0;
  }
  return operation;
}

}  // namespace wharf::sim
