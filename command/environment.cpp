#include "environment.h"

#include <fmt/format.h>

#include "common/lmdb_layout.h"
#include "formats/bytes.h"
#include "sqlite/stored_file.h"

namespace wharf::cli {
namespace {

using lmdb::notes_table_name;
using lmdb::StoredKey;

std::string describe_order(unsigned order) {
  return order == 0 ? "byte" : order_name(order);
}

bool has_notes(Snapshot& snapshot) {
  return snapshot.find_table(notes_table_name).has_value();
}

bool has_rows(Snapshot& snapshot, const std::string& name) {
  const std::optional<Table> table = snapshot.find_table(name);
  return table && snapshot.scan(*table).first();
}

bool is_for_drop_in(Snapshot& snapshot, const std::filesystem::path& database) {
  return database.extension() == ".mdb" || has_notes(snapshot);
}

}  // namespace

std::vector<std::string> names_to_dump(Snapshot& snapshot) {
  std::vector<std::string> names = snapshot.table_names();
  std::erase(names, notes_table_name);
  return names;
}

void dump_table(Snapshot& snapshot, Table table, const DumpPart& part, RowSink& sink) {
  const std::string& name = part.table;
  const unsigned order = lmdb::read_order(snapshot, name);
  sink.begin_table(name, order);
  for (const auto [stored, value] : snapshot.scan(table, part.range)) {
    const StoredKey key(stored, order != 0);
    if (!name.empty() || !lmdb::is_listing(snapshot, key, value)) sink.row(key, value);
  }
  sink.end_table();
}

void create_shared_tables(Database& database, const std::filesystem::path& path) {
  if (Snapshot snapshot = database.snapshot(); !is_for_drop_in(snapshot, path)) return;
  for (const Bytes name : {notes_table_name, Bytes()}) database.table(name);
}

void LoadedTables::admit(Snapshot& before, const std::string& name, unsigned order) {
  const auto check = [&](unsigned existing) {
    if (order == existing) return;
    reject(fmt::format(R"(table "{}" has its keys in {} order, but these are in {} order; use another table)",
                       escaped(name), describe_order(existing), describe_order(order)));
  };
  if (const auto seen = orders_.find(name); seen != orders_.end()) return check(seen->second.given);

  // A dump that holds the notes themselves has every key as it is stored, and the orders among its rows.
  const bool as_stored = order == 0 && orders_.contains(std::string(notes_table_name));
  const unsigned noted = as_stored ? 0 : lmdb::read_order(before, name);
  const std::optional<Table> table = before.find_table(name);
  if (table && (noted != 0 || (order != 0 && before.scan(*table).first()))) check(noted);
  if (table && name == sqlite::table_name && before.scan(*table).first())
    reject("the database holds a SQL database already, and a load would mix their pages; use a new database");
  records_.admit(before, name);
  orders_.emplace(name, Order{order, noted});
}

void LoadedTables::note_row(const std::string& table, Bytes key, Bytes value) {
  records_.note_row(table, key, value);
  if (table.empty() && lmdb::is_database_record(key, value) && mentioned_.size() < limits::tables_max) {
    mentioned_.emplace(key);
  }
}

void LoadedTables::save_orders(Transaction& transaction) const {
  for (const auto& [name, order] : orders_) {
    if (order.given != order.noted) lmdb::save_order(transaction, name, order.given);
  }
}

void LoadedTables::check_reordered_are_empty(Snapshot& snapshot) const {
  for (const auto& [name, order] : orders_) {
    if (order.given != order.noted && has_rows(snapshot, name))
      throw Error(Errc::conflict, fmt::format(R"(table "{}" gained rows during the load)", escaped(name)));
  }
}

void LoadedTables::restore_orders(Transaction& transaction) const {
  for (const auto& [name, order] : orders_) {
    if (order.given != order.noted && !has_rows(transaction, name))
      lmdb::save_order(transaction, name, order.noted);
  }
}

// The drop-in lists new tables when it opens a database, but cannot if it opens it read-only. To read the names
// of all tables would be to conflict with whoever creates another.
void LoadedTables::save_listing(Transaction& transaction, const std::filesystem::path& database) const {
  if (!is_for_drop_in(transaction, database)) return;
  transaction.create_table(notes_table_name);
  const Table unnamed = transaction.create_table("");
  std::vector<std::string> names;
  for (const auto& [name, order] : orders_) {
    if (!lmdb::can_name_database(name)) continue;
    names.push_back(name);
    lmdb::forget_space(transaction, name);
  }
  for (const std::string& key : lmdb::missing_listings(transaction, unnamed, names))
    transaction.put(unnamed, key, "");
  lmdb::forget_space(transaction, "");
}

std::vector<std::string> LoadedTables::missing(Snapshot& before) const {
  std::vector<std::string> names(mentioned_.begin(), mentioned_.end());
  std::erase_if(names,
                [&](const std::string& name) { return orders_.contains(name) || before.find_table(name); });
  return names;
}

}  // namespace wharf::cli
