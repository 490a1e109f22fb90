// A database as LMDB and a dump see it: tables with key orders, without what the drop-in keeps for itself.
#pragma once

#include <map>
#include <set>

#include "dumped_records.h"
#include "formats/dump.h"

namespace wharf::cli {

std::vector<std::string> names_to_dump(Snapshot& snapshot);
void dump_table(Snapshot& snapshot, Table table, const DumpPart& part, RowSink& sink);

// Those that every load for the drop-in writes to. A long transaction that created them itself would conflict
// with whoever did so meanwhile.
void create_shared_tables(Database& database, const std::filesystem::path& path);

// The tables that one load fills.
class LoadedTables {
 public:
  // Refuses a table whose keys are in another order already. `before` must not hold the new rows yet.
  void admit(Snapshot& before, const std::string& name, unsigned order);
  void note_row(const std::string& table, Bytes key, Bytes value);

  const LoadedRecords& records() const { return records_; }

  // To be committed with the rows, or before them.
  void save_orders(Transaction& transaction) const;
  void check_reordered_are_empty(Snapshot& snapshot) const;  // or their rows would be read in the new order
  void restore_orders(Transaction& transaction) const;       // of the tables that have stayed empty
  // To be committed with the rows, or after them. Only a database that is for the drop-in gets a listing.
  void save_listing(Transaction& transaction, const std::filesystem::path& database) const;

  // The named databases that the dump mentions, but whose rows neither it nor the database holds.
  std::vector<std::string> missing(Snapshot& before) const;
  size_t count() const { return orders_.size(); }

 private:
  struct Order {
    unsigned given;
    unsigned noted;
  };

  std::map<std::string, Order> orders_;
  std::set<std::string> mentioned_;
  LoadedRecords records_;
};

}  // namespace wharf::cli
