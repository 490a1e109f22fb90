#include "lmdb/space.h"

#include <algorithm>

namespace wharf::lmdb {
namespace {

constexpr uint64_t page_header_bytes = 16;
constexpr uint64_t node_header_bytes = 8;
constexpr uint64_t node_pointer_bytes = 2;
constexpr uint64_t node_bytes_max = 2038;  // a larger row has its value on pages of its own
constexpr uint64_t branch_children = 200;

uint64_t divide_up(uint64_t amount, uint64_t unit) {
  return (amount + unit - 1) / unit;
}

}  // namespace

Space Space::of_row(size_t key_bytes, size_t value_bytes) {
  const bool overflows = node_header_bytes + key_bytes + value_bytes > node_bytes_max;
  const uint64_t node_bytes = node_header_bytes + key_bytes + (overflows ? sizeof(uint64_t) : value_bytes);
  return {node_bytes + node_bytes % 2 + node_pointer_bytes,
          overflows ? divide_up(page_header_bytes + value_bytes, lmdb_page_bytes) : 0};
}

void Space::change(const Space& from, const Space& to) {
  leaf_bytes += to.leaf_bytes - std::min(leaf_bytes, from.leaf_bytes);
  overflow_pages += to.overflow_pages - std::min(overflow_pages, from.overflow_pages);
}

uint64_t Space::leaf_pages() const {
  return divide_up(leaf_bytes, lmdb_page_bytes - page_header_bytes);
}

MDB_stat Space::stat(size_t entries) const {
  MDB_stat stat{.ms_psize = lmdb_page_bytes, .ms_entries = entries};
  if (entries == 0) return stat;
  stat.ms_leaf_pages = std::max<uint64_t>(leaf_pages(), 1);
  stat.ms_overflow_pages = overflow_pages;
  stat.ms_depth = 1;
  for (uint64_t level_pages = stat.ms_leaf_pages; level_pages > 1; ++stat.ms_depth) {
    level_pages = divide_up(level_pages, branch_children);
    stat.ms_branch_pages += level_pages;
  }
  return stat;
}

Space space_of(Snapshot& snapshot, std::optional<Table> notes, Bytes name) {
  if (const auto noted = Note<Space>{space_key(name)}.read(snapshot, notes)) return *noted;
  Space space;
  if (const std::optional<Table> table = snapshot.find_table(name)) {
    for (const auto [key, value] : snapshot.scan(*table)) {
      space.change({}, Space::of_row(key.size(), value.size()));
    }
  }
  return space;
}

bool is_counted(Snapshot& snapshot, Table notes, Bytes name) {
  return snapshot.peek(notes, space_key(name)).has_value();
}

Ledger::Ledger(Transaction& transaction, Table notes)
    : transaction_(&transaction),
      notes_(notes),
      total_(total_space_note.read(transaction, notes).value_or(TotalSpace{})) {}

Space Ledger::of(Bytes name) const {
  const auto found = tables_.find(name);
  return found != tables_.end() ? found->second : space_of(*transaction_, notes_, name);
}

Space& Ledger::entry(Bytes name) {
  if (const auto found = tables_.find(name); found != tables_.end()) return found->second;
  const Space space = of(name);
  if (!is_counted(*transaction_, notes_, name)) change_total({}, space);
  return tables_.emplace(name, space).first->second;
}

void Ledger::change_total(const Space& from, const Space& to) {
  total_.rows.change(from, to);
  total_.pages_max = std::max(total_.pages_max, total_.pages());
}

void Ledger::change(Bytes name, const Space& from, const Space& to) {
  entry(name).change(from, to);
  change_total(from, to);
}

void Ledger::remove(Bytes name) {
  change_total(entry(name), {});
  tables_.erase(tables_.find(name));
  transaction_->erase(notes_, space_key(name));
}

void Ledger::recount() {
  total_.rows = {};
  for (const std::string& name : transaction_->table_names()) {
    if (name != notes_table_name) change_total({}, tables_[name] = space_of(*transaction_, notes_, name));
  }
}

void Ledger::save() const {
  for (const auto& [name, space] : tables_) Note<Space>{space_key(name)}.write(*transaction_, notes_, space);
  total_space_note.write(*transaction_, notes_, total_);
}

}  // namespace wharf::lmdb
