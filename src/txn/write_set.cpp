#include "txn/write_set.h"

#include <algorithm>

#include "base/fail.h"
#include "txn/counter.h"

namespace wharf::txn {
namespace {

[[noreturn, gnu::cold, gnu::noinline]] void fail_too_many_savepoints() {
  throw Error(Errc::limit_exceeded,
              concat("a transaction has at most ", UINT32_MAX, " savepoints; split it"));
}

}  // namespace

std::optional<KeyRange> TableWrites::erased_around(Bytes key) const {
  if (erased.empty()) return std::nullopt;
  auto range = erased.upper_bound(key);
  if (range == erased.begin()) return std::nullopt;
  --range;
  const KeyRange found{range->first, range->second};
  return found.ends_after(key) ? std::optional(found) : std::nullopt;
}

auto WriteSet::on_change(UndoLog& log) {
  return [this, &log](auto step) {
    try {
      to_undo(log, step);
    } catch (...) {
      step();
      throw;
    }
  };
}

template <class Value>
void WriteSet::assign(SortedMap<Value>& map, Bytes key, const std::type_identity_t<Value>& value) {
  map.assign(
      key, value, [this](Bytes bytes) { return arena_.copy(bytes); }, on_change(undo_));
}

TableWrites& WriteSet::writes_to(uint64_t table) {
  ++version_;
  if (const auto found = tables_.find(table); found != tables_.end()) return found->second;
  to_undo(undo_, [this, table] { tables_.erase(table); });
  return tables_.try_emplace(table, arena_, rows_).first->second;
}

void WriteSet::set_row(uint64_t id, TableWrites& table, Bytes key, Write write) {
  write.depth = depth_;
  if (write.kind != Write::Kind::erase) {
    table.revived_at = version_;
    if (spill_) spill_->cleared.take_out(id, key);
  }
  table.rows.assign(key, write, on_change(row_undo_));
  totals_.bytes += key.size() + write.value.size();
}

void WriteSet::put(uint64_t table, Bytes key, Bytes value) {
  make_room(key, value);
  set_row(table, writes_to(table), key, {.kind = Write::Kind::put, .value = rows_.copy(value)});
}

void WriteSet::erase(uint64_t table, Bytes key) {
  make_room(key, {});
  set_row(table, writes_to(table), key, {.kind = Write::Kind::erase});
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
  for (other = ranges.upper_bound(range.begin); is_reached(other);)
    other = ranges.erase(other, on_change(undo_));
}

// Removing comes last. It can fail only where there is a savepoint, and then it can be undone.
void WriteSet::erase(uint64_t table, KeyRange range) {
  TableWrites& writes = writes_to(table);
  if (spill_ && writes.rows.may_have_spilled(range)) {
    return erase_spilled(
        table, {std::string(range.begin), range.end ? std::optional<std::string>(*range.end) : std::nullopt});
  }
  const Undo *const last_kept = undo_.last, *const last_kept_of_rows = row_undo_.last;
  try {
    if (!writes.created) add_range(writes.erased, range);
    writes.rows.erase(range, depth_, on_change(row_undo_));
  } catch (...) {
    row_undo_.undo_to(last_kept_of_rows);
    undo_.undo_to(last_kept);
    throw;
  }
  totals_.bytes += range.begin.size() + range.end.value_or("").size();
}

// A run cannot change, so each of its rows is erased by itself. That may spill, and may fail half-way.
void WriteSet::erase_spilled(uint64_t table, const Range& range) {
  savepoint(0);
  const Depth depth = depth_;
  try {
    TableWrites& writes = writes_to(table);
    const KeyRange keys = view_of(range);
    if (!writes.created) add_range(writes.erased, keys);
    for (const Range& part : spill_->cleared.others_in(table, range)) erase_each_row(table, part);
    if (!keys.empty()) spill_->cleared.add(table, range, depth, writes.rows.size());
    totals_.bytes += keys.begin.size() + keys.end.value_or("").size();
  } catch (...) {
    rollback_to_depth(depth);
    throw;
  }
}

void WriteSet::erase_each_row(uint64_t table, const Range& range) {
  constexpr size_t keys_at_once = 1024;
  const WrittenRows& rows = writes_to(table).rows;
  for (std::string from = range.begin;;) {
    std::vector<std::string> found;
    for (auto row = rows.lower_bound(from);
         row != rows.end() && view_of(range).ends_after(row->first) && found.size() < keys_at_once; ++row) {
      if (row->second.kind == Write::Kind::erase) {
        reached("txn.passes_erased_row");
      } else {
        found.emplace_back(row->first);
      }
    }
    for (const std::string& key : found) erase(table, key);
    if (found.size() < keys_at_once) return;
    from = found.back();
  }
}

bool WriteSet::add(uint64_t table, Bytes key, uint64_t amount) {
  make_room(key, {});
  TableWrites& writes = writes_to(table);
  WrittenRows::Found found;
  const Write* const row = writes.rows.find(key, found);
  Write earlier{.kind = writes.created || writes.erased_around(key) ? Write::Kind::erase : Write::Kind::add};
  if (row != nullptr) earlier = *row;

  if (earlier.kind == Write::Kind::add) {
    set_row(table, writes, key, {.kind = Write::Kind::add, .amount = earlier.amount + amount});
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
  to_undo(undo_, [&writes] { writes.created = false; });
  writes.name = arena_.copy(name);
  assign(names_, name, table);
  writes.created = true;
  ++totals_.tables_added;
}

void WriteSet::drop_table(uint64_t table, Bytes name) {
  TableWrites& writes = writes_to(table);
  to_undo(undo_, [&writes, old_name = writes.name] {
    writes.dropped = false;
    writes.name = old_name;
  });
  writes.name = arena_.copy(name);
  assign(names_, name, 0);
  writes.dropped = true;
  --totals_.tables_added;
}

void WriteSet::savepoint(uint64_t id) {
  if (depth_ == UINT32_MAX) fail_too_many_savepoints();
  Mark* const mark =
      rows_.keep(Mark{marks_, {id, depth_ + 1, undo_.last, totals_, arena_.mark()}, row_undo_.last, {}});
  mark->rows = rows_.mark();
  marks_ = mark;
  ++depth_;
  until_look_ -= sizeof(Mark);
}

void WriteSet::UndoLog::undo_to(const Undo* last_kept) {
  for (; last != last_kept; last = last->earlier) last->run(*last);
}

std::optional<Depth> WriteSet::depth_of(uint64_t id) const {
  if (id == 0) return std::nullopt;
  for (const Mark* mark = marks_; mark != nullptr; mark = mark->earlier) {
    if (mark->state.id == id) return mark->state.depth;
  }
  if (!spill_) return std::nullopt;
  for (auto marks = spill_->marks.rbegin(); marks != spill_->marks.rend(); ++marks) {
    if (marks->last.id - id < marks->count) return marks->last.depth - (marks->last.id - id);
  }
  return std::nullopt;
}

bool WriteSet::rollback_to(uint64_t id) {
  const std::optional<Depth> depth = depth_of(id);
  if (depth) rollback_to_depth(*depth);
  return depth.has_value();
}

// It reads and writes no file, so it cannot fail.
void WriteSet::rollback_to_depth(Depth depth) noexcept {
  while (marks_ != nullptr && marks_->state.depth > depth) marks_ = marks_->earlier;
  if (marks_ != nullptr) {
    row_undo_.undo_to(marks_->row_undo);
  } else {
    row_undo_.last = nullptr;
    for (auto& [id, table] : tables_) table.rows.hide_from(depth);
    std::vector<Marks>& spilled = spill_->marks;
    while (spilled.back().last.depth - spilled.back().count >= depth) spilled.pop_back();
    const Depth later = std::exchange(spilled.back().last.depth, depth) - depth;
    spilled.back().last.id -= later;
    spilled.back().count -= later;
  }
  const State& state = marks_ != nullptr ? marks_->state : spill_->marks.back().last;
  undo_.undo_to(state.undo);
  totals_ = state.totals;
  arena_.rewind(state.memory);
  Arena::Mark kept = marks_ != nullptr ? marks_->rows : spill_->floor;
  for (const Loan& loan : loans_) kept = rows_.mark_above(rows_.mark_above(kept, loan.key), loan.value);
  rows_.rewind(kept);
  if (spill_) spill_->cleared.note_rollback(depth);
  depth_ = depth;
  rolled_back_at_ = ++version_;
}

void WriteSet::clear() {
  marks_ = nullptr;
  depth_ = 0;
  undo_.last = row_undo_.last = nullptr;
  tables_.clear();
  names_.clear();
  arena_.reset();
  rows_.reset();
  if (spill_) {
    spill_.reset();
    last_found_ = {};
  }
  until_look_ = bytes_per_look;
  held_bytes_max_ = 0;
  totals_ = {};
  last_gap_.reset();
  sender_.reset();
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
