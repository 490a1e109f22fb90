// A transaction's writes, held in its own memory until it commits. A large one spills its rows to a scratch file (written_rows.h).
#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <vector>

#include "base/hooks.h"
#include "txn/arena.h"
#include "txn/cleared_ranges.h"
#include "txn/large/layer_set.h"
#include "txn/sorted_map.h"
#include "txn/written_rows.h"

namespace wharf::txn {

// A stretch that a seek found empty. Only a put or a rollback can change that, so the same seek can
// start past it. Otherwise "erase the first row, until there is none" would take quadratic time.
struct Gap {
  std::optional<std::string> from;
  bool is_forward;
  std::string to;
  uint64_t table;
  uint64_t revivals;
};

// The ranges are erased first and the rows written after, so a row wins over a range that holds it.
struct TableWrites {
  using Rows = WrittenRows;
  using Ranges = SortedMap<std::optional<Bytes>>;  // begin to end; they never touch

  TableWrites(Arena& arena, Arena& of_rows)
      : rows(of_rows), erased(arena.memory()), replaced(arena.memory()) {}
  std::optional<KeyRange> erased_around(Bytes key) const;
  bool has_rows_to_commit() const {
    return !dropped && (created || loaded.root != 0 || !rows.empty() || !erased.empty());
  }
  bool erases_all() const {
    return !erased.empty() && erased.begin()->first.empty() && !erased.begin()->second;
  }
  bool drops_committed_table() const { return dropped && !created; }

  Rows rows;
  Ranges erased;
  // A hint: ranges that the transaction has read, and whose every committed row it writes or erases. Erasing them first
  // changes nothing, and spares a large transaction from merging row by row.
  Ranges replaced;
  Hidden loaded;            // a bulk load's rows, in place of those two
  Bytes name;               // if created or dropped
  uint64_t revived_at = 0;  // the write set's version at the last put or add
  bool created = false;
  bool dropped = false;
};

// It copies the bytes that it is given. Those of a row stay where they are until the next write or rollback, and until `clear` if
// they are lent or it has no file to spill beside. A write that fails has no effect.
class WriteSet {
 public:
  using Tables = std::pmr::map<uint64_t, TableWrites>;
  using Names = SortedMap<uint64_t>;  // to the table that now has the name, or to 0

  // One for each cursor: the bytes of the write that it shows, if any.
  struct Loan {
    Bytes key;
    Bytes value;
  };
  using Loans = std::list<Loan>;

  struct Totals {
    uint64_t bytes =
        0;  // of the keys and values given, overwritten ones included, and after a spill some undone ones
    int64_t tables_added = 0;
  };

  using ClaimWatch = std::function<bool(const WriteSet&)>;
  // Of a transaction that another host has forwarded: its label there, and the row for its receipt (forward/receipts.h).
  struct Sender {
    Bytes label;
    uint64_t table;
    std::string key;
    uint64_t request;
    CommitNumber* number;  // each build puts its own here
    ClaimWatch meets_new_claim{};
  };

  explicit WriteSet(SpareBuffers* spares = nullptr, const platform::File* spills_beside = nullptr)
      : spills_beside_(spills_beside), arena_(spares), rows_(spares) {}

  void put(uint64_t table, Bytes key, Bytes value);
  void erase(uint64_t table, Bytes key);
  void erase(uint64_t table, KeyRange range);
  // False, with nothing changed, if this transaction put a value there that is not a counter.
  bool add(uint64_t table, Bytes key, uint64_t amount);
  void note_replaced(uint64_t table, KeyRange range) { add_range(writes_to(table).replaced, range); }
  void put_loaded(uint64_t table, Hidden rows) { writes_to(table).loaded = rows; }
  void create_table(uint64_t table, Bytes name);
  void drop_table(uint64_t table, Bytes name);

  // `id` must be greater than that of every earlier savepoint.
  void savepoint(uint64_t id);
  bool rollback_to(uint64_t id);  // false if there is no such savepoint
  void clear();

  const TableWrites* find(uint64_t table) const {
    const auto found = tables_.find(table);
    return found == tables_.end() ? nullptr : &found->second;
  }
  // The bytes of a put are lent until the next call of this.
  const Write* find_and_lend(const TableWrites& table, Bytes key) {
    const Write* const write = table.rows.find(key, last_found_);
    if (write != nullptr && write->kind == Write::Kind::put) last_lent_ = write->value;
    return write;
  }
  const Tables& tables() const { return tables_; }
  const Names& names() const { return names_; }
  const Totals& totals() const { return totals_; }
  const std::optional<Sender>& sender() const { return sender_; }
  void set_sender(Sender sender) { sender_ = std::move(sender); }
  // An applier holds claims for many, and must not sleep behind one. So its commits leave claims to this, which it gives after
  // their sender. True says that a new one is in the way, and the body is then run again.
  void watch_claims_by(ClaimWatch watch) { sender_.value().meets_new_claim = std::move(watch); }
  bool has_claim_watch() const { return sender_ && sender_->meets_new_claim; }
  Bytes label(const Options& options) const { return sender_ ? sender_->label : options.label; }
  Loans& loans() { return loans_; }
  uint64_t row_count() const;  // an erased range, a load, or a table created or dropped counts as one
  bool has_spilled() const { return spill_ != nullptr; }
  bool only_erases() const;
  uint64_t version() const { return version_; }  // changes with every write and rollback

  bool has_rolled_back_since(uint64_t version) const { return rolled_back_at_ > version; }
  // It changes whenever an absent row may have appeared in that table.
  uint64_t revivals(const TableWrites& table) const { return std::max(table.revived_at, rolled_back_at_); }
  std::optional<Gap>& last_gap() const { return last_gap_; }  // that any cursor found

 private:
  // Both make lists, newest first.
  struct Undo {
    const Undo* earlier;
    void (*run)(const Undo&);
  };
  struct UndoLog {
    void undo_to(const Undo* last_kept);

    Arena& arena;
    const Undo* last = nullptr;
  };
  // What a savepoint restores, but for the rows.
  struct State {
    uint64_t id;  // 0 for one of its own
    Depth depth;
    const Undo* undo;
    Totals totals;
    Arena::Mark memory;
  };
  // A savepoint since the last spill.
  struct Mark {
    const Mark* earlier;
    State state;
    const Undo* row_undo;
    Arena::Mark rows;  // which has this mark below it
  };
  // Earlier savepoints in a row, between which only rows were written. Some callers take one for each row.
  struct Marks {
    State last;
    Depth count;
  };
  // From the first spill on.
  struct Spill {
    Spill(const platform::Path& beside, uint64_t cache_bytes, Arena::Mark bottom)
        : file(beside, cache_bytes), floor(bottom) {}

    ScratchFile file;
    Arena::Mark floor;         // of the rows' arena
    std::vector<Marks> marks;  // oldest first
    uint64_t freed_bytes = 0;  // of memory, by all spills
    ClearedRanges cleared;
  };

  TableWrites& writes_to(uint64_t table);
  void set_row(uint64_t id, TableWrites& table, Bytes key, Write write);
  void add_range(TableWrites::Ranges& ranges, KeyRange range);
  void erase_spilled(uint64_t table, const Range& range);
  void erase_each_row(uint64_t table, const Range& range);
  template <class Value>
  void assign(SortedMap<Value>& map, Bytes key, const std::type_identity_t<Value>& value);
  auto on_change(UndoLog& log);  // for a SortedMap
  template <class Step>
  void to_undo(UndoLog& log, Step step) {
    struct WithStep : Undo {
      Step step;
    };
    const auto run = [](const Undo& undo) { static_cast<const WithStep&>(undo).step(); };
    if (depth_ != 0) log.last = log.arena.keep(WithStep{{log.last, run}, step});
  }
  std::optional<Depth> depth_of(uint64_t id) const;
  void rollback_to_depth(Depth depth) noexcept;

  // Call it before a row is written, with the bytes that the write will use.
  void make_room(Bytes key, Bytes value) {
    constexpr int64_t row_overhead_bytes = 256;  // about the most that a map and an undo step take
    until_look_ -= static_cast<int64_t>(key.size() + value.size()) + row_overhead_bytes;
    if (until_look_ < 0 || is_told_to_spill()) [[unlikely]]
      spill_if_due(key, value);
  }
  // Each spill takes a sync, so this asks twice, and not in a long transaction.
  bool is_told_to_spill() const {
    return sometimes("txn.spills_at_once") && totals_.bytes < bytes_per_look / 4 &&
           sometimes("txn.spills_at_once");
  }
  void spill_if_due(Bytes key, Bytes value);
  void spill(Bytes key, Bytes value, uint64_t cache_bytes);
  std::vector<Marks> marks_in_memory() const;

  static constexpr int64_t bytes_per_look = 64 << 10;

  const platform::File* spills_beside_;
  Arena arena_;
  Arena rows_;  // and their savepoints and undo steps. A spill empties it
  std::unique_ptr<Spill> spill_;
  int64_t until_look_ = bytes_per_look;
  uint64_t held_bytes_max_ = 0;  // by the rows, before the next spill. 0 until they are many
  WrittenRows::Found last_found_;
  Bytes last_lent_;
  Tables tables_{arena_.memory()};
  Names names_{arena_.memory()};
  Totals totals_;
  uint64_t version_ = 0;
  uint64_t rolled_back_at_ = 0;
  mutable std::optional<Gap> last_gap_;
  Loans loans_;
  std::optional<Sender> sender_;
  const Mark* marks_ = nullptr;
  Depth depth_ = 0;
  UndoLog undo_{arena_};
  UndoLog row_undo_{rows_};
};

}  // namespace wharf::txn
