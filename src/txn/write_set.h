// A transaction's writes, held in its own memory until it commits.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <vector>

#include "txn/arena.h"
#include "txn/large/layer_set.h"
#include "txn/sorted_map.h"

namespace wharf::txn {

struct Write {
  enum class Kind : uint8_t { put, erase, add };
  Kind kind = Kind::put;
  Bytes value;          // of a put
  uint64_t amount = 0;  // of an add, to whatever is committed
};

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
  using Rows = SortedMap<Write>;
  using Ranges = SortedMap<std::optional<Bytes>>;  // begin to end; they never touch

  explicit TableWrites(std::pmr::memory_resource* memory) : rows(memory), erased(memory), replaced(memory) {}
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

// It copies the bytes that it is given, and they stay where they are until `clear`, or a rollback that undoes
// them while they are not lent. A write that runs out of memory has no effect.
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
    uint64_t bytes = 0;  // of the keys and values given, overwritten ones included
    int64_t tables_added = 0;
  };

  explicit WriteSet(SpareBuffers* spares = nullptr) : arena_(spares) {}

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
  const Tables& tables() const { return tables_; }
  const Names& names() const { return names_; }
  const Totals& totals() const { return totals_; }
  Loans& loans() { return loans_; }
  uint64_t row_count() const;  // an erased range, a load, or a table created or dropped counts as one
  bool only_erases() const;
  uint64_t version() const { return version_; }  // changes with every write and rollback

  bool has_rolled_back_since(uint64_t version) const { return rolled_back_at_ > version; }
  // It changes whenever an absent row may have appeared in that table.
  uint64_t revivals(const TableWrites& table) const { return std::max(table.revived_at, rolled_back_at_); }
  std::optional<Gap>& last_gap() const { return last_gap_; }  // that any cursor found

 private:
  struct Mark {
    uint64_t id;
    size_t undo_count;
    Totals totals;
    Arena::Mark memory;
  };

  TableWrites& writes_to(uint64_t table);
  void set_row(TableWrites& table, Bytes key, const Write& write);
  void add_range(TableWrites::Ranges& ranges, KeyRange range);
  void undo_to(size_t undo_count);
  template <class Value>
  void assign(SortedMap<Value>& map, Bytes key, const std::type_identity_t<Value>& value);
  auto undo_log();  // for a SortedMap
  template <class Step>
  void to_undo(Step step) {
    if (!marks_.empty()) undo_.emplace_back(step);
  }

  Arena arena_;
  Tables tables_{arena_.memory()};
  Names names_{arena_.memory()};
  Totals totals_;
  uint64_t version_ = 0;
  uint64_t rolled_back_at_ = 0;
  mutable std::optional<Gap> last_gap_;
  Loans loans_;
  std::vector<Mark> marks_;
  std::vector<std::function<void()>> undo_;
};

}  // namespace wharf::txn
