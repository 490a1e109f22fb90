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

#include "sqlite_rows/store/record.h"
#include "wharf/wharf.h"

namespace wharf::sqlite_rows {

struct Entry {
  std::string key;
  std::string record;
};

// How one tree's records and keys are made from each other. It keeps its memory from one to the next.
class Codec {
 public:
  bool is_index() const { return !fields.empty(); }
  void set_key_of(std::string& key, Bytes record);
  std::string key_of(Bytes record);
  void append_record(std::string& record, Bytes key, Bytes stored_value);
  bool spells(Bytes key, Bytes record);

  std::vector<RowsField> fields;  // none for a table with rowids
  size_t key_fields = 0;          // as the tree has stored it

 private:
  std::vector<Value> values_;
  RecordWriter writer_;
  std::string spelled_;
};

Range all_entries();

bool is_long(Bytes key);

bool find_record(Snapshot& view, Table table, Bytes key, Codec& codec, std::string& record);
void put_entry(Transaction& writer, Table table, Bytes key, Bytes record, Codec& codec);
void erase_entry(Transaction& writer, Table table, Bytes key);

// Walks the entries whose keys begin with a prefix. Each move returns whether it ended on one, and then fills `entry`.
class EntryWalk {
 public:
  EntryWalk(Snapshot& view, Table table, std::string prefix, Codec& codec);

  bool seek(Bytes key, Entry& entry);                        // the first at or after it
  bool seek_before(std::optional<Bytes> key, Entry& entry);  // the last before it, or of all
  // `entry` is where the last move ended. It may have been erased since.
  bool step(bool is_backward, Entry& entry);
  // As wharf::step_while, from a short key. If `visit` is given a long one, the walk must seek before it steps again.
  bool step_while(bool is_backward, const std::function<bool(Bytes key, Bytes stored_value)>& visit);
  void note_write() noexcept { group_.clear(); }

 private:
  bool arrive(bool is_on_row, std::optional<Bytes> from, bool is_backward, Entry& entry);
  void read_group(Bytes start);

  Cursor rows_;
  std::string prefix_;
  Codec& codec_;
  std::vector<Entry> group_;  // the last that was met, in order
};

}  // namespace wharf::sqlite_rows
