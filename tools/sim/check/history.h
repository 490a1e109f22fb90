// What the clients asked for and what they were told.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "wharf/stats.h"

namespace wharf::sim {

// Keys are known by their rank, and values by a digest.
using Key = int32_t;
inline constexpr Key no_key = -1;
using Digest = uint64_t;
inline constexpr Digest absent = 0;
inline constexpr Digest not_fetched = 1;
// A counter's digest is this plus its value, so the model can add to it.
inline constexpr Digest zero_counter = uint64_t{1} << 63;

struct Operation {
  enum Kind {
    read_first,  // the first row in [begin, end) was `found`, holding `value`
    read_last,
    put,    // `value` under `begin`
    erase,  // [begin, end)
    add,    // `value` to the counter under `begin`
    find_table,
    create_table,
    drop_table,
    savepoint,
    rollback,  // to this transaction's savepoint number `begin`
  };

  Kind kind = read_first;
  int table = 0;          // which name
  uint64_t table_id = 0;  // what the engine called it, or 0 for none
  Key begin = 0;
  Key end = 0;
  Key found = no_key;
  Digest value = absent;

  bool is_read() const { return kind == read_first || kind == read_last; }
  bool changes_rows() const { return kind == put || kind == erase || kind == add; }
  bool changes_tables() const { return kind == create_table || kind == drop_table; }
};

std::string to_string(const Operation& operation);
std::string position_text(Position position);

// Orders the events of one run.
using Tick = uint64_t;
inline constexpr Tick never = UINT64_MAX;

// One snapshot, bulk load, or attempt at a transaction.
struct Record {
  enum Outcome {
    uncommitted,   // it only read, rolled back or was refused
    undetermined,  // its commit has not returned, or never will, or gave outcome_unknown
    ordered,       // at `position`
  };

  size_t id = 0;
  int process = 0;
  size_t epoch = 0;
  std::optional<Position> snapshot;
  Position changes_since = 0;  // only later commits can conflict with it
  Tick began = 0;              // when the snapshot was known
  std::vector<Operation> operations;

  Outcome outcome = uncommitted;
  Position position = 0;
  uint64_t token = 0;           // if it was deferred
  Position position_floor = 0;  // the highest position that anyone knew of when its commit was called
  Tick commit_called = never;
  Tick commit_ended = never;
  Position settled_at = UINT64_MAX;  // it was in doubt, and a read here had to see any effect that it had
  // It was in doubt when an onlooker took a latest snapshot here. Writers may have seen it at a later position before
  // that time, while it was only ordered. If so it is lost: nobody sees it again, and no recovery brings it back.
  Position lost_beyond = UINT64_MAX;
  Tick lost_since = never;
};

// What InteractiveTransaction::draw_number gave.
struct DrawnNumber {
  const Record* record;
  uint64_t table;
  uint64_t number;
  bool is_open = true;  // its transaction has not begun to end
};

// Whether `writer` changes any key or table that `reader` looked at.
bool writes_what_it_read(const Record& writer, const Record& reader);

// The same, had the reader's cursors found no row on their way to the edges of their ranges.
bool writes_in_its_courses(const Record& writer, Record reader);

// An epoch lasts from one recovery to the next. Commits that are ordered but not durable may be lost
// between epochs, and nowhere else. Once a copy has been put back, the epochs form a tree.
class History {
 public:
  History(int tables, Key keys) : tables_(tables), keys_(keys) {}

  int tables() const { return tables_; }
  Key keys() const { return keys_; }
  const std::deque<Record>& records() const { return records_; }
  size_t epoch() const { return durable_by_epoch_.size() - 1; }
  size_t parent_of(size_t later_epoch) const { return parents_[later_epoch]; }
  const std::vector<Position>& durable_by_epoch() const { return durable_by_epoch_; }
  // The highest position that a client has been told is durable. No recovery may take it back.
  Position durable() const { return durable_by_epoch_.back(); }

  Record& begin(int process, std::optional<Position> snapshot);
  // An onlooker outlasts epochs, so its snapshot may be of an earlier one. It may see a commit before
  // the members do, but no recovery may take that back.
  Record& begin_for_onlooker(int process, Position snapshot);
  // The end of the last commit up to `floor` that changed something, and that no recovery can have lost. An onlooker's position
  // may lie before other records, but not before that one.
  Position last_change_up_to(Position floor) const;
  void acknowledge_to_onlooker(size_t its_epoch, Position position);
  void note_called_lost(Position position) { called_lost_ = std::min(called_lost_, position); }
  Position called_lost() const { return called_lost_; }  // by an onlooker, in this epoch
  void call_commit(Record& record);
  void end_commit(Record& record, Record::Outcome outcome, Position position = 0);
  void acknowledge(Position position);
  // An exclusive transaction that is open, and whose snapshot others must reach; or null.
  void disclose(const Record* record) { disclosed_ = record; }
  const Record* disclosed() const { return disclosed_; }
  void acknowledge_ticket(const Record& record);  // of any epoch
  void process_died(int process);
  Tick tick() { return ++clock_; }
  // A read must settle each commit that was left in doubt before its handle was `opened`, or else before it was
  // `called`, by its own process or by a death.
  void settle(const Record& reader, Tick opened, Tick called);
  // An onlooker's latest snapshot comes after the session's end, so the commits in doubt that it lacks must stay lost.
  void settle_for_onlooker(const Record& reader, Tick called);
  void begin_epoch() { begin_epoch_after(epoch(), std::max(durable(), seen_by_onlookers_)); }
  void begin_epoch_after(size_t parent, Position durable);
  // False if that recovery has brought back a commit which an onlooker had called lost.
  [[nodiscard]] bool note_recovered_end(Position end);
  bool was_lost(const Record& commit) const;  // it was ordered, and a recovery since has ended before it
  bool descends_from(size_t earlier_epoch) const;
  // Notes the number of the last commit at a position of this epoch. False unless numbers rise with positions, and a
  // commit that ends there has a number of its own.
  bool note_number(Position position, uint64_t number, bool is_commit);

  // Whether another transaction may have changed, after the record's snapshot, anything that it touched.
  bool overlapped(const Record& record) const;
  bool drop_attempted(uint64_t table_id) const;

 private:
  struct Doubt {
    Record* record;
    Tick since;
    bool by_death;
  };

  int tables_;
  Key keys_;
  std::deque<Record> records_;
  std::vector<Doubt> in_doubt_;                            // in this epoch
  std::map<Position, std::pair<uint64_t, bool>> numbers_;  // in this epoch
  std::vector<size_t> parents_{0};
  std::vector<Position> durable_by_epoch_{0};
  std::map<size_t, Position> recovered_ends_;  // of the epochs whose recovery finished
  Position highest_known_ = 0;
  Position called_lost_ = UINT64_MAX, called_lost_before_recovery_ = UINT64_MAX;
  Position seen_by_onlookers_ = 0;  // in this epoch
  const Record* disclosed_ = nullptr;
  Tick clock_ = 0;
};

}  // namespace wharf::sim
