#include "lmdb/prepare.h"

#include <algorithm>

namespace wharf::lmdb {
namespace {

constexpr size_t default_map_bytes = 1 << 20;

std::vector<std::string> left_over_names(Snapshot& snapshot, Table notes) {
  std::vector<std::string> names;
  for (const auto [key, value] : snapshot.scan(notes, Range::prefix(space_key_prefix))) {
    const Bytes name = key.substr(space_key_prefix.size());
    if (is_left_over(snapshot, name)) names.emplace_back(name);
  }
  return names;
}

}  // namespace

bool are_all_counted(Snapshot& snapshot) {
  return snapshot.find_table(notes_table_name) &&
         std::ranges::all_of(snapshot.table_names(), [&](Bytes name) {
           return name == notes_table_name || is_counted(snapshot, name);
         });
}

bool is_prepared(Snapshot snapshot) {
  const std::optional<Table> notes = snapshot.find_table(notes_table_name);
  const std::optional<Table> unnamed = snapshot.find_table("");
  return notes && unnamed && commit_count_note.read(snapshot) && are_all_counted(snapshot) &&
         left_over_names(snapshot, *notes).empty() &&
         missing_listings(snapshot, *unnamed, snapshot.table_names()).empty();
}

bool prepare(Transaction transaction, size_t map_bytes) {
  const bool is_new = transaction.table_names().empty();
  const uint64_t last_id = last_transaction_id(transaction);
  const Table notes = transaction.create_table(notes_table_name);
  const Table unnamed = transaction.create_table("");
  if (is_new) map_size_note.write(transaction, map_bytes != 0 ? map_bytes : default_map_bytes);
  for (const std::string& name : left_over_names(transaction, notes)) forget_table(transaction, name);
  Ledger ledger(transaction);
  ledger.recount();
  for (const std::string& key : missing_listings(transaction, unnamed, transaction.table_names())) {
    ledger.change("", {}, Space::of_row(key.size(), 0));
    transaction.put(unnamed, key, "");
  }
  ledger.save();
  commit_count_note.write(transaction, last_id == 0 && holds_nothing(transaction) ? 0 : last_id + 1);
  transaction.commit();
  return is_new;
}

}  // namespace wharf::lmdb
