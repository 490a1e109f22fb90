// How many rows each table has, so that mdb_stat need not walk them.
//
// Only the drop-in keeps these counts up. So they belong to a *series*: an unbroken run of its own commits. Any other
// program's commit moves the transaction id without the series' note, which voids them all. A table gets a count again once
// a write transaction finds it empty, or has walked it.
#pragma once

#include <map>

#include "wharf/wharf.h"

namespace wharf::lmdb {

uint64_t count_entries(Snapshot& snapshot, Bytes name, Table table);

// The counts as one write transaction has changed them. Tell it of each change before making the change.
class RowCounts {
 public:
  explicit RowCounts(Transaction& transaction) : transaction_(&transaction) {}

  uint64_t of(Bytes name, Table table);
  // It looks at the table only if that `seems_empty`.
  void add(Bytes name, Table table, int rows, bool seems_empty);
  void set(Bytes name, Table table, uint64_t rows);
  void remove(Bytes name);
  // Call it before the commit's id is written. It is the id that the commit will have.
  void save(uint64_t id) const;

 private:
  struct Count {
    Table table;
    std::optional<uint64_t> rows;
  };

  Count& entry(Bytes name, Table table);

  Transaction* transaction_;
  std::map<std::string, Count, std::less<>> tables_;
};

}  // namespace wharf::lmdb
