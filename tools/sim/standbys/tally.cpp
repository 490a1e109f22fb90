#include "standbys/tally.h"

#include <set>

namespace wharf::sim {
namespace {

// The first digits scatter the rows, so that a new one may come anywhere in a range.
std::string key_of(Tally::Entry entry, bool counts) {
  return concat(counts ? "c" : "a", entry * 7 % 10, "-", entry);
}

std::string high_mark_of(Tally::Entry entry) {
  return std::to_string(1'000'000 + entry);
}

}  // namespace

Tally::Entry Tally::begin(Session session) {
  entries_.push_back({session, &world_.scheduler.process(), world_.random.one_in(2)});
  world_.trace("entry ", entries_.size() - 1, " begins");
  return entries_.size() - 1;
}

// In any serial history the counts are 0, 1, 2 and so on.
uint64_t Tally::count(Snapshot& snapshot, Table table) const {
  std::set<uint64_t> counts;
  for (const auto [key, value] : snapshot.scan(table, Range::prefix("c"))) {
    if (!counts.insert(std::stoull(std::string(value))).second)
      world_.violate("two rows have the count ", value);
  }
  if (!counts.empty() && *counts.rbegin() + 1 != counts.size()) world_.violate("the counts have a gap");
  return counts.size();
}

void Tally::write(Transaction& transaction, Table table, Entry entry) {
  if (!entries_[entry].counts) return transaction.add(table, key_of(entry, false), 1);
  const std::string key = key_of(entry, true);
  if (transaction.get(table, key)) world_.violate("entry ", entry, " is run again after its commit");
  transaction.put(table, key, std::to_string(count(transaction, table)));
  transaction.erase(table, "last");  // which shows it to chains
}

void Tally::raise_high_mark(InteractiveTransaction& transaction, Table table, Entry entry) {
  using Reads = InteractiveTransaction::Reads;
  entries_[entry].raises = true;
  const std::string own = high_mark_of(entry);
  transaction.treat_reads(table, Reads::unnoted);
  transaction.put(table, "high", std::max(own, transaction.get(table, "high").value_or("")));
  const bool is_merged = transaction.keep_highest(table, "high", own.size());
  transaction.treat_reads(table, Reads::usual);
  if (!is_merged) std::ignore = transaction.get_committed(table, "high");
}

void Tally::note_refused(Entry entry) {
  if (entries_[entry].is_seen) world_.violate("entry ", entry, " took effect, and was refused");
  entries_[entry].is_absent_for_good = true;
}

void Tally::check(const std::function<Snapshot()>& take, Table table, Session session) {
  const std::deque<Record> before = entries_;
  std::vector<bool> is_orphan;
  is_orphan.reserve(before.size());
  for (const Record& record : before)
    is_orphan.push_back(
        record.session == session &&
        (!record.process->alive || (record.was_given_up && record.process == &world_.scheduler.process())));
  Snapshot snapshot = take();
  count(snapshot, table);
  for (Entry entry = 0; entry < before.size(); ++entry) {
    const std::optional<std::string> value = snapshot.get(table, key_of(entry, before[entry].counts));
    Record& record = entries_[entry];
    if (!value && before[entry].is_seen) world_.violate("entry ", entry, " was lost");
    if (value && record.raises && snapshot.get(table, "high") < high_mark_of(entry))
      world_.violate("the high mark is below entry ", entry);
    if (value && !record.counts && load<uint64_t>(value->data()) != 1)
      world_.violate("entry ", entry, " took effect more than once");
    if (!value && is_orphan[entry] && !record.is_absent_for_good)
      world_.trace("entry ", entry, " is settled");
    record.is_seen |= value.has_value();
    record.is_absent_for_good |= !value && is_orphan[entry];
    if (record.is_seen && record.is_absent_for_good)
      world_.violate("entry ", entry, " took effect, though it was refused or a read had settled it");
  }
}

}  // namespace wharf::sim
