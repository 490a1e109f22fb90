#include "lmdb/lent_values.h"

#include <algorithm>

namespace wharf::lmdb {

std::optional<Bytes> LentValues::find(Table table, Bytes stored_key) const {
  const auto found = values_.find({table.id, stored_key});
  return found != values_.end() ? std::optional(found->second.row.value) : std::nullopt;
}

std::optional<Row> LentValues::lend_again(Table table, Bytes stored_key) {
  const auto found = values_.find({table.id, stored_key});
  if (found == values_.end()) return std::nullopt;
  if (const Loan loan = found->second; is_inherited(loan)) {
    const Bytes first_bytes = memory_.copy(loan.row.value);
    lend(table, stored_key, {loan.row.key, memory_.copy(first_bytes)});
    copies_.push_back({found->first, found->second.number, loan, first_bytes});
  }
  return found->second.row;
}

void LentValues::lend(Table table, Bytes stored_key, Row lasting_row) {
  const Key key{table.id, memory_.copy(stored_key)};
  if (!marks_.empty()) {
    const auto found = values_.find(key);
    undo_.emplace_back(key, found != values_.end() ? std::optional(found->second) : std::nullopt);
  }
  values_.insert_or_assign(key, Loan{lasting_row, loans_made_++});
}

LentValues::Values::iterator LentValues::erase(Values::iterator entry) {
  if (!marks_.empty()) undo_.emplace_back(entry->first, entry->second);
  return values_.erase(entry);
}

void LentValues::forget(Table table, Bytes stored_key) {
  if (const auto found = values_.find({table.id, stored_key}); found != values_.end()) erase(found);
}

void LentValues::forget(Table table) {
  auto entry = values_.lower_bound({table.id, ""});
  while (entry != values_.end() && entry->first.first == table.id) entry = erase(entry);
}

bool LentValues::store(Transaction& transaction) const {
  memory_.check_kept();  // lost bytes would pass for an edit
  bool changed = false;
  for (const auto& [key, loan] : values_) {
    const Table table{key.first};
    const Bytes value = loan.row.value;
    if (transaction.peek(table, key.second) == value) continue;
    transaction.put(table, key.second, value);
    changed = true;
  }
  return changed;
}

void LentValues::disown() noexcept {
  std::construct_at(&values_, static_cast<memory_resource*>(this));
  undo_.clear();
  copies_.clear();
}

// The parent's pointer stands for the row again, and shows the nested transaction's edit.
void LentValues::give_back(const Copy& copy) noexcept {
  const auto found = values_.find(copy.key);
  if (found == values_.end() || found->second.number != copy.number) return;
  const Bytes value = found->second.row.value;
  if (value != copy.first_bytes) value.copy(const_cast<char*>(copy.source.row.value.data()), value.size());
  found->second = copy.source;
}

void LentValues::commit_nested() noexcept {
  const uint64_t first_loan = marks_.back().first_loan;
  marks_.pop_back();
  const auto own = std::ranges::lower_bound(copies_, first_loan, {}, &Copy::number);
  const auto is_parents = [&](const Copy& copy) { return !is_inherited(copy.source); };
  for (const Copy& copy : std::span(own, copies_.end())) {
    if (is_parents(copy)) give_back(copy);
  }
  copies_.erase(std::remove_if(own, copies_.end(), is_parents), copies_.end());
  if (marks_.empty()) undo_.clear();
}

void LentValues::abort_nested() {
  const Mark mark = marks_.back();
  marks_.pop_back();
  while (!copies_.empty() && copies_.back().number >= mark.first_loan) copies_.pop_back();
  for (; undo_.size() > mark.undo; undo_.pop_back()) {
    const auto& [key, before] = undo_.back();
    if (before) {
      values_.insert_or_assign(key, *before);
    } else {
      values_.erase(key);
    }
  }
}

}  // namespace wharf::lmdb
