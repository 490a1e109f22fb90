// A tree's entries in the order of their keys, however long those are.
//
// The engine's keys have a limit. So a long key is stored as its start and a hash of the whole, with the record beside it.
// Long keys that start alike make a group, which is sorted as it is read. A key is cut only there, so one that is short
// compares with a group as it does with each of its members.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "wharf/wharf.h"

namespace wharf::sqlite_rows {

struct Entry {
  std::string key;
  std::string record;
};

// Gives an index's key for a record. It is empty for a table with rowids.
using KeyMaker = std::function<std::string(Bytes record)>;

Range all_entries();

std::optional<std::string> find_record(Snapshot& view, Table table, Bytes key, const KeyMaker& make_key);
void put_entry(Transaction& writer, Table table, Bytes key, Bytes record, const KeyMaker& make_key);
void erase_entry(Transaction& writer, Table table, Bytes key);

// Walks the entries whose keys begin with a prefix. Each move returns whether it ended on one, and then fills `entry`.
class EntryWalk {
 public:
  EntryWalk(Snapshot& view, Table table, std::string prefix, const KeyMaker& make_key);

  bool seek(Bytes key, Entry& entry);                        // the first at or after it
  bool seek_before(std::optional<Bytes> key, Entry& entry);  // the last before it, or of all
  // `entry` is where the last move ended. It may have been erased since.
  bool step(bool is_backward, Entry& entry);
  void note_write() noexcept { group_.clear(); }

 private:
  bool arrive(bool is_on_row, std::optional<Bytes> from, bool is_backward, Entry& entry);
  void read_group(Bytes start);

  Cursor rows_;
  std::string prefix_;
  const KeyMaker& make_key_;
  std::vector<Entry> group_;  // the last that was met, in order
};

}  // namespace wharf::sqlite_rows
