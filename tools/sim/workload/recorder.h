// Makes calls on one snapshot or transaction, and notes each in the history with its result.
#pragma once

#include "workload/data.h"
#include "world.h"

namespace wharf::sim {

struct NamedTable {
  int name = 0;
  Table table;
};

class Reader {
 public:
  Reader(World& world, const KeySpace& keys, Snapshot& snapshot, Record& record)
      : world_(world), keys_(keys), record_(record), snapshot_(snapshot) {}

  std::optional<NamedTable> find_table(int name);
  void get(NamedTable table, Key key);
  // Up to `moves` random cursor moves, calling `between` after each.
  void wander(NamedTable table, Key begin, Key end, uint64_t moves,
              const std::function<void()>& between = {});
  void read_everything(std::string_view unmodelled_table = {});

 protected:
  void note(NamedTable table, Operation operation);

  World& world_;
  const KeySpace& keys_;
  Record& record_;

 private:
  // Notes that the cursor has just moved to the first or last row of [begin, end).
  Key note_row(NamedTable table, Cursor& cursor, Operation::Kind kind, Key begin, Key end, bool fetch);

  Snapshot& snapshot_;
};

class Writer : public Reader {
 public:
  Writer(World& world, const KeySpace& keys, Transaction& transaction, Record& record)
      : Reader(world, keys, transaction, record), transaction_(transaction) {}

  NamedTable create_table(int name);
  void drop_table(NamedTable table);
  void put(NamedTable table, Key key, Bytes value);
  void erase(NamedTable table, Key begin, Key end);
  void add(NamedTable table, Key key, int64_t amount);
  void savepoint();
  void roll_back_to_a_savepoint();  // if there is one

 private:
  Transaction& transaction_;
  std::vector<std::pair<Key, Savepoint>> usable_savepoints_;
  Key savepoints_ = 0;
};

void note(World& world, Record& record, NamedTable table, Operation operation);

}  // namespace wharf::sim
