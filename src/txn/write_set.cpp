#include "txn/write_set.h"

#include <algorithm>

#include "txn/counter.h"

namespace wharf::txn {

std::optional<KeyRange> TableWrites::erased_around(Bytes key) const {
  if (erased.empty()) return std::nullopt;
  auto range = erased.upper_bound(key);
  if (range == erased.begin()) return std::nullopt;
  --range;
  const KeyRange found{range->first, range->second};
  return found.ends_after(key) ? std::optional(found) : std::nullopt;
}

auto WriteSet::undo_log() {
  return [this](auto step) {
    try {
      to_undo(step);
    } catch (...) {
      step();
      throw;
    }
  };
}

template <class Value>
void WriteSet::assign(SortedMap<Value>& map, Bytes key, const std::type_identity_t<Value>& value) {
  map.assign(
      key, value, [this](Bytes bytes) { return arena_.copy(bytes); }, undo_log());
}

TableWrites& WriteSet::writes_to(uint64_t table) {
  ++version_;
  if (const auto found = tables_.find(table); found != tables_.end()) return found->second;
  to_undo([this, table] { tables_.erase(table); });
  return tables_.try_emplace(table, arena_.memory()).first->second;
}

void WriteSet::set_row(TableWrites& table, Bytes key, const Write& write) {
  if (write.kind != Write::Kind::erase) table.revived_at = version_;
  assign(table.rows, key, write);
  totals_.bytes += key.size() + write.value.size();
}

void WriteSet::put(uint64_t table, Bytes key, Bytes value) {
  set_row(writes_to(table), key, {.kind = Write::Kind::put, .value = arena_.copy(value)});
}

void WriteSet::erase(uint64_t table, Bytes key) {
  set_row(writes_to(table), key, {.kind = Write::Kind::erase});
}

// Joins the range with those that it touches.
void WriteSet::add_range(TableWrites::Ranges& ranges, KeyRange range) {
  if (range.end) range.end = arena_.copy(*range.end);
  const bool is_past_all =
      ranges.empty() || (ranges.back().second && tree::compare_keys(*ranges.back().second, range.begin) < 0);
  if (is_past_all) return assign(ranges, range.begin, range.end);
  const auto is_reached = [&](auto other) {
    return other != ranges.end() && (!range.end || other->first <= *range.end);
  };
  auto other = ranges.upper_bound(range.begin);
  if (other != ranges.begin()) {
    auto before = other;
    --before;
    if (!before->second || *before->second >= range.begin) other = before;
  }
  for (; is_reached(other); ++other) {
    range.begin = std::min(range.begin, other->first);
    if (range.end && (!other->second || *other->second > *range.end)) range.end = other->second;
  }
  assign(ranges, range.begin, range.end);
  for (other = ranges.upper_bound(range.begin); is_reached(other);) other = ranges.erase(other, undo_log());
}

// Removing comes last. It can fail only where there is a savepoint, and then it can be undone.
void WriteSet::erase(uint64_t table, KeyRange range) {
  TableWrites& writes = writes_to(table);
  const size_t undo_count = undo_.size();
  try {
    if (!writes.created) add_range(writes.erased, range);
    for (auto row = writes.rows.lower_bound(range.begin);
         row != writes.rows.end() && range.ends_after(row->first);) {
      row = writes.rows.erase(row, undo_log());
    }
  } catch (...) {
    undo_to(undo_count);
    throw;
  }
  totals_.bytes += range.begin.size() + range.end.value_or("").size();
}

bool WriteSet::add(uint64_t table, Bytes key, uint64_t amount) {
  TableWrites& writes = writes_to(table);
  const Write* const row = writes.rows.find(key);
  Write earlier{.kind = writes.created || writes.erased_around(key) ? Write::Kind::erase : Write::Kind::add};
  if (row != nullptr) earlier = *row;

  if (earlier.kind == Write::Kind::add) {
    set_row(writes, key, {.kind = Write::Kind::add, .amount = earlier.amount + amount});
    return true;
  }
  if (earlier.kind == Write::Kind::put) {
    if (earlier.value.size() != counter_bytes) return false;
    amount += load<uint64_t>(earlier.value.data());
  }
  put(table, key, {bytes_of(amount).data(), counter_bytes});
  return true;
}

void WriteSet::create_table(uint64_t table, Bytes name) {
  TableWrites& writes = writes_to(table);
  to_undo([&writes] { writes.created = false; });
  writes.name = arena_.copy(name);
  assign(names_, name, table);
  writes.created = true;
  ++totals_.tables_added;
}

void WriteSet::drop_table(uint64_t table, Bytes name) {
  TableWrites& writes = writes_to(table);
  to_undo([&writes, old_name = writes.name] {
    writes.dropped = false;
    writes.name = old_name;
  });
  writes.name = arena_.copy(name);
  assign(names_, name, 0);
  writes.dropped = true;
  --totals_.tables_added;
}

void WriteSet::savepoint(uint64_t id) {
  marks_.push_back({id, undo_.size(), totals_, arena_.mark()});
}

void WriteSet::undo_to(size_t undo_count) {
  for (; undo_.size() > undo_count; undo_.pop_back()) undo_.back()();
}

bool WriteSet::rollback_to(uint64_t id) {
  const auto mark = std::ranges::lower_bound(marks_, id, {}, &Mark::id);
  if (mark == marks_.end() || mark->id != id) return false;
  undo_to(mark->undo_count);
  totals_ = mark->totals;
  Arena::Mark kept = mark->memory;
  for (const Loan& loan : loans_) kept = arena_.mark_above(arena_.mark_above(kept, loan.key), loan.value);
  arena_.rewind(kept);
  marks_.erase(mark + 1, marks_.end());
  rolled_back_at_ = ++version_;
  return true;
}

void WriteSet::clear() {
  marks_ = std::vector<Mark>();
  undo_ = std::vector<std::function<void()>>();
  tables_.clear();
  names_.clear();
  arena_.reset();
  totals_ = {};
  last_gap_.reset();
}

uint64_t WriteSet::row_count() const {
  uint64_t count = 0;
  for (const auto& [id, table] : tables_) {
    if (table.drops_committed_table() || table.loaded.root != 0) ++count;
    if (!table.dropped) count += table.rows.size() + table.erased.size() + (table.created ? 1 : 0);
  }
  return count;
}

bool WriteSet::only_erases() const {
  for (const auto& [id, table] : tables()) {
    if (table.created || table.loaded.root != 0) return false;
    for (const auto& [key, write] : table.rows) {
      if (write.kind == Write::Kind::put || write.kind == Write::Kind::add) return false;
    }
  }
  return true;
}

}  // namespace wharf::txn
