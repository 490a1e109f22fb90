#include "lmdb/lent_values.h"

namespace wharf::lmdb {

std::optional<Bytes> LentValues::find(Table table, Bytes stored_key) const {
  const auto found = values_.find({table.id, stored_key});
  return found != values_.end() ? std::optional(found->second) : std::nullopt;
}

void LentValues::lend(Table table, Bytes stored_key, Bytes lasting_value) {
  const Key key{table.id, memory_.copy(stored_key)};
  if (!marks_.empty()) undo_.emplace_back(key, find(table, stored_key));
  values_.insert_or_assign(key, lasting_value);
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
  bool changed = false;
  for (const auto& [key, value] : values_) {
    const Table table{key.first};
    if (transaction.peek(table, key.second) == value) continue;
    transaction.put(table, key.second, value);
    changed = true;
  }
  return changed;
}

void LentValues::commit_nested() noexcept {
  marks_.pop_back();
  if (marks_.empty()) undo_.clear();
}

void LentValues::abort_nested() {
  const size_t mark = marks_.back();
  marks_.pop_back();
  for (; undo_.size() > mark; undo_.pop_back()) {
    const auto& [key, before] = undo_.back();
    if (before) {
      values_.insert_or_assign(key, *before);
    } else {
      values_.erase(key);
    }
  }
}

}  // namespace wharf::lmdb
