#include "lmdb/space.h"

#include <algorithm>

namespace wharf::lmdb {
namespace {

constexpr uint64_t page_header_bytes = 16;
constexpr uint64_t node_header_bytes = 8;
constexpr uint64_t node_pointer_bytes = 2;
constexpr uint64_t node_bytes_max = 2038;  // a larger row has its value on pages of its own
constexpr uint64_t branch_children = 340;  // with the shortest keys

uint64_t divide_up(uint64_t amount, uint64_t unit) {
  return (amount + unit - 1) / unit;
}

// A reserved row has its value only in `lent`.
Space count_rows(Snapshot& snapshot, Bytes name, const LentValues* lent) {
  Space space;
  if (const std::optional<Table> table = snapshot.find_table(name)) {
    for (const auto [key, value] : snapshot.scan(*table)) {
      const Bytes whole = lent != nullptr ? lent->find(*table, key).value_or(value) : value;
      space.change({}, Space::of_row(key.size(), whole.size()));
    }
  }
  return space;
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

Space space_of(Snapshot& snapshot, Bytes name) {
  const std::optional<Space> noted = Note<Space>{space_key(name)}.read(snapshot);
  return noted ? *noted : count_rows(snapshot, name, nullptr);
}

bool is_counted(Snapshot& snapshot, Bytes name) {
  return Note<Space>{space_key(name)}.read(snapshot).has_value();
}

Ledger::Ledger(Transaction& transaction)
    : row_counts(transaction),
      transaction_(&transaction),
      total_(total_space_note.read(transaction).value_or(TotalSpace{})) {}

Space Ledger::of(Bytes name) const {
  const auto found = tables_.find(name);
  return found != tables_.end() ? found->second : space_of(*transaction_, name);
}

Space& Ledger::entry(Bytes name) {
  if (const auto found = tables_.find(name); found != tables_.end()) return found->second;
  // The total may still hold what the table's note used to say.
  if (!is_counted(*transaction_, name) && transaction_->find_table(name)) recount();
  return tables_.emplace(name, of(name)).first->second;
}

void Ledger::change_total(const Space& from, const Space& to) {
  total_.rows.change(from, to);
  total_.pages_max = std::max(total_.pages_max, total_.pages());
}

bool Ledger::has_room(Bytes name, const Space& from, const Space& to, size_t map_bytes) {
  if (to.leaf_bytes <= from.leaf_bytes && to.overflow_pages <= from.overflow_pages) return true;
  entry(name);
  TotalSpace after = total_;
  after.rows.change(from, to);
  return after.pages() * lmdb_page_bytes <= map_bytes;
}

void Ledger::change(Bytes name, const Space& from, const Space& to) {
  entry(name).change(from, to);
  change_total(from, to);
}

void Ledger::remove(Bytes name) {
  change_total(entry(name), {});
  tables_.erase(tables_.find(name));
  row_counts.remove(name);
  transaction_->erase(transaction_->create_table(notes_table_name), space_key(name));
}

void Ledger::recount() {
  total_.rows = {};
  for (const std::string& name : transaction_->table_names()) {
    if (name != notes_table_name) change_total({}, tables_[name] = of(name));
  }
}

bool Ledger::measure(const LentValues& lent) {
  const Space total_before = total_.rows;
  bool was_right = true;
  for (const std::string& name : transaction_->table_names()) {
    if (name == notes_table_name) continue;
    Space& space = entry(name);
    try {
      const Space counted = count_rows(*transaction_, name, &lent);
      was_right &= std::exchange(space, counted) == counted;
    } catch (const Error& error) {
      if (error.code() != Errc::corrupt) throw;  // a damaged table keeps its count, and stops no other
    }
  }
  recount();
  is_exact = true;
  return was_right && total_.rows == total_before;
}

void Ledger::save() const {
  for (const auto& [name, space] : tables_) Note<Space>{space_key(name)}.write(*transaction_, space);
  total_space_note.write(*transaction_, total_);
}

}  // namespace wharf::lmdb
