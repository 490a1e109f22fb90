// A cursor as SQLite's VM expects one. It holds a copy of its row, so reading that cannot fail, and it outlives writes,
// rollbacks and commits.
//
// It reads no row that the VM has not asked for, since each read is one more way for a commit to be refused. So a seek that
// finds nothing stays in the gap, until the next call shows which neighbour is wanted.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "sqlite_rows/store/entries.h"
#include "sqlite_rows/store/keys.h"
#include "sqlite_rows/store/store.h"

namespace wharf::sqlite_rows {

// The calls that are named like those of calls.h do what they say.
class TreeCursor {
 public:
  TreeCursor(Store& store, uint32_t tree, const RowsIndex* index, bool writes);
  TreeCursor(const TreeCursor&) = delete;
  TreeCursor& operator=(const TreeCursor&) = delete;
  ~TreeCursor();

  const RowsPosition& position() const { return position_; }

  void seek_rowid(int64_t rowid);
  size_t seek_key(std::span<const Value> values, RowsSeek seek, bool only_matches);
  void seek_edge(bool is_last);
  void step(bool is_backward);
  void restore();
  void forget_place() noexcept { position_.place = ROWS_NOWHERE; }

  void put_row(int64_t rowid, std::string record);
  void put_entry(Bytes record);
  void erase();
  void patch(size_t offset, Bytes bytes);
  void pin(bool is_pinned) { is_pinned_ = is_pinned; }
  void serve_blob() { serves_blob_ = true; }

  // For its store, and the other cursors.
  void trip(int code, bool only_writers) noexcept;
  void note_new_view() noexcept;
  void note_write(uint32_t tree, std::optional<Bytes> key,
                  bool is_patch) noexcept;  // with no key, of every row
  void check_not_pinned_on(uint32_t tree) const;

 private:
  const Store::Tree* tree();
  const Store::Tree& tree_to_write();
  void limit_to(Bytes prefix, bool is_whole_key);
  void find(std::string key);
  void move(const auto& how);
  void settle(RowsPlace place);
  void store(const Store::Tree& tree, Entry entry, bool is_patch);
  void tell_of_write(bool is_patch);

  Store& store_;
  uint32_t tree_;
  bool writes_;
  std::vector<RowsField> fields_;  // none for a table with rowids
  size_t key_fields_ = 0;          // as SQLite counts them now
  KeyMaker make_key_;

  Entry entry_;  // in a gap, the first key that could follow it
  RowsPosition position_{};
  std::string limit_;  // steps stay among the keys that begin with this
  bool is_limit_whole_key_ = false;
  std::optional<EntryWalk> walk_;
  bool is_walk_here_ = false;

  int fault_ = SQLITE_OK;
  bool is_pinned_ = false;
  bool serves_blob_ = false;
};

}  // namespace wharf::sqlite_rows
