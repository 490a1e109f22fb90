#include "check/history.h"

#include <algorithm>
#include <utility>

#include "base/fail.h"
#include "shared/generation.h"

namespace wharf::sim {
namespace {

std::string value_text(Digest value) {
  if (value == not_fetched) return "(not fetched)";
  return value >= zero_counter ? concat(value - zero_counter) : concat("#", std::hex, value);
}

// The keys on which the operation's result or effect depends.
std::pair<Key, Key> extent(const Operation& operation) {
  if (operation.found == no_key) return {operation.begin, operation.end};
  if (operation.kind == Operation::read_first) return {operation.begin, operation.found + 1};
  return {operation.found, operation.end};
}

bool disturbs(const Operation& write, const Operation& operation) {
  if (write.table != operation.table) return false;
  if (write.changes_tables()) return true;
  if (!write.changes_rows()) return false;
  const auto [begin, end] = extent(operation);
  return operation.is_read() && write.begin < end && begin < write.end;
}

}  // namespace

std::string position_text(Position position) {
  return concat(generation_of(LogPosition{position}), ":", offset_of(LogPosition{position}));
}

std::string to_string(const Operation& operation) {
  const std::string table = concat("t", operation.table);
  const std::string range = concat(table, "[", operation.begin, ",", operation.end, ")");
  const std::string row = operation.found == no_key
                              ? "nothing"
                              : concat("key ", operation.found, " = ", value_text(operation.value));
  switch (operation.kind) {
    case Operation::read_first:
      return concat("first in ", range, " is ", row);
    case Operation::read_last:
      return concat("last in ", range, " is ", row);
    case Operation::put:
      return concat("put ", table, " key ", operation.begin, " = ", value_text(operation.value));
    case Operation::erase:
      return concat("erase ", range);
    case Operation::add:
      return concat("add ", operation.value, " to ", table, " key ", operation.begin);
    case Operation::find_table:
      return concat("find ", table, " gives id ", operation.table_id);
    case Operation::create_table:
      return concat("create ", table, " gives id ", operation.table_id);
    case Operation::drop_table:
      return concat("drop ", table, " with id ", operation.table_id);
    case Operation::savepoint:
      return "savepoint";
    case Operation::rollback:
      return concat("roll back to savepoint ", operation.begin);
  }
  return {};
}

bool writes_what_it_read(const Record& writer, const Record& reader) {
  return std::ranges::any_of(writer.operations, [&](const Operation& write) {
    return std::ranges::any_of(reader.operations,
                               [&](const Operation& read) { return disturbs(write, read); });
  });
}

bool writes_in_its_courses(const Record& writer, Record reader) {
  for (Operation& operation : reader.operations) operation.found = no_key;
  return writes_what_it_read(writer, reader);
}

Record& History::begin(int process, std::optional<Position> snapshot) {
  highest_known_ = std::max(highest_known_, snapshot.value_or(0));
  return records_.emplace_back(Record{.id = records_.size(),
                                      .process = process,
                                      .epoch = epoch(),
                                      .snapshot = snapshot,
                                      .changes_since = snapshot.value_or(0),
                                      .began = ++clock_});
}

Record& History::begin_for_onlooker(int process, Position snapshot) {
  size_t its_epoch = epoch();
  while (its_epoch != 0 && !(recovered_ends_.contains(its_epoch) && recovered_ends_[its_epoch] <= snapshot))
    its_epoch = parents_[its_epoch];
  Record& record = begin(process, snapshot);
  acknowledge_to_onlooker(record.epoch = its_epoch, snapshot);
  return record;
}

Position History::last_change_up_to(Position floor) const {
  Position last = 0;
  for (const Record& record : records_) {
    if (record.outcome == Record::ordered && record.position != record.snapshot &&
        record.position <= std::min(floor, durable_by_epoch_[record.epoch]) && descends_from(record.epoch))
      last = std::max(last, record.position);
  }
  return last;
}

void History::acknowledge_to_onlooker(size_t its_epoch, Position position) {
  Position& known = its_epoch == epoch() ? seen_by_onlookers_ : durable_by_epoch_[its_epoch];
  known = std::max(known, position);
}

void History::call_commit(Record& record) {
  record.outcome = Record::undetermined;
  record.position_floor = highest_known_;
  record.commit_called = ++clock_;
}

void History::end_commit(Record& record, Record::Outcome outcome, Position position) {
  record.outcome = outcome;
  record.position = position;
  record.commit_ended = ++clock_;
  if (outcome == Record::undetermined && record.epoch == epoch())
    in_doubt_.push_back({&record, clock_, false});
  highest_known_ = std::max(highest_known_, position);
}

void History::acknowledge(Position position) {
  durable_by_epoch_.back() = std::max(durable(), position);
}

void History::acknowledge_ticket(const Record& record) {
  Position& durable = durable_by_epoch_[record.epoch];
  durable = std::max(durable, record.position);
}

void History::process_died(int process) {
  if (disclosed_ != nullptr && disclosed_->process == process) disclosed_ = nullptr;
  for (Record& record : records_) {
    if (record.process != process) continue;
    if (record.commit_ended == never) record.commit_ended = ++clock_;
    const bool pending = record.outcome == Record::ordered && record.position > durable();
    if (record.epoch == epoch() && (pending || record.outcome == Record::undetermined))
      in_doubt_.push_back({&record, ++clock_, true});
  }
}

void History::settle(const Record& reader, Tick opened, Tick called) {
  for (const auto& [record, since, by_death] : in_doubt_) {
    if (since < (by_death || record->process == reader.process ? called : opened))
      record->settled_at = std::min(record->settled_at, reader.snapshot.value());
  }
}

void History::settle_for_onlooker(const Record& reader, Tick called) {
  for (const auto& [record, since, by_death] : in_doubt_) {
    if (since >= called) continue;
    if (record->outcome != Record::ordered) {
      record->lost_beyond = std::min(record->lost_beyond, reader.snapshot.value());
      record->lost_since = std::min(record->lost_since, reader.began);
    } else if (record->position != record->snapshot && record->position > reader.snapshot) {
      note_called_lost(record->position);
    }
  }
}

bool History::note_recovered_end(Position end) {
  recovered_ends_[epoch()] = end;
  return end < std::exchange(called_lost_before_recovery_, UINT64_MAX);
}

void History::begin_epoch_after(size_t parent, Position durable) {
  acknowledge(std::exchange(seen_by_onlookers_, 0));
  in_doubt_.clear();
  called_lost_before_recovery_ = std::exchange(called_lost_, UINT64_MAX);
  numbers_.clear();
  disclosed_ = nullptr;
  highest_known_ = durable;
  durable_by_epoch_.push_back(highest_known_);
  parents_.push_back(parent);
}

bool History::was_lost(const Record& commit) const {
  return std::ranges::any_of(recovered_ends_, [&](const auto& recovery) {
    return recovery.first > commit.epoch && descends_from(recovery.first) &&
           recovery.second < commit.position;
  });
}

bool History::descends_from(size_t earlier_epoch) const {
  size_t ancestor = epoch();
  while (ancestor > earlier_epoch) ancestor = parents_[ancestor];
  return ancestor == earlier_epoch;
}

bool History::note_number(Position position, uint64_t number, bool is_commit) {
  const auto at = numbers_.try_emplace(position, number, false).first;
  at->second.second |= is_commit;
  const auto rises = [](const auto& from, const auto& to) {
    return from.first + (to.second ? 1 : 0) <= to.first;
  };
  return at->second.first == number && (at == numbers_.begin() || rises(std::prev(at)->second, at->second)) &&
         (std::next(at) == numbers_.end() || rises(at->second, std::next(at)->second));
}

bool History::overlapped(const Record& record) const {
  return std::ranges::any_of(records_, [&](const Record& other) {
    if (&other == &record || other.epoch != record.epoch || other.outcome == Record::uncommitted)
      return false;
    if (other.outcome == Record::ordered && other.position <= record.changes_since) return false;
    return writes_what_it_read(other, record);
  });
}

bool History::drop_attempted(uint64_t table_id) const {
  return std::ranges::any_of(records_, [&](const Record& record) {
    return std::ranges::any_of(record.operations, [&](const Operation& operation) {
      return operation.kind == Operation::drop_table && operation.table_id == table_id;
    });
  });
}

}  // namespace wharf::sim
