// A cursor as SQLite's VM expects one. It holds a copy of its row, so reading that cannot fail, and it outlives writes,
// rollbacks and commits.
//
// It reads no row that the VM has not asked for, since each read is one more way for a commit to be refused. So a seek that
// finds nothing stays in the gap, until the next call shows which neighbour is wanted. Only a long scan reads a little ahead.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "sqlite_rows/store/entries.h"
#include "sqlite_rows/store/keys.h"
#include "sqlite_rows/store/store.h"

namespace wharf::sqlite_rows {

// The calls that are named like those of calls.h do what they say. It may be opened again once it is closed, and keeps its memory.
class TreeCursor {  // NOLINT(clang-analyzer-optin.performance.Padding): its members are grouped by their job
 public:
  explicit TreeCursor(Store& store) : store_(store) {}
  TreeCursor(const TreeCursor&) = delete;
  TreeCursor& operator=(const TreeCursor&) = delete;

  void open(uint32_t tree, const RowsIndex* index, bool writes);
  bool close() noexcept;  // false if it has grown too large to be worth keeping

  const RowsPosition& position() const { return position_; }

  void seek_rowid(int64_t rowid);
  size_t seek_key(std::span<const Value> values, RowsSeek seek, bool only_matches);
  void seek_edge(bool is_last);
  void step(bool is_backward);
  // The same if that row has been read ahead. It needs no memory, and calls nothing of the engine's.
  bool try_step(bool is_backward) noexcept {
    if (next_ahead_ == ahead_.size() || is_backward != is_run_backward_) return false;
    const Ahead& row = ahead_[next_ahead_++];
    position_ = {ROWS_ON_ROW, 0, row.rowid, ahead_bytes_.data() + row.record_at, row.record_size};
    return true;
  }
  void restore();
  void forget_place() noexcept;

  void put_row(int64_t rowid, Bytes record, size_t zeros);
  void put_entry(Bytes record);
  void erase();
  // It changes only the cursor's copy, so that writing a blob piece by piece costs no more than writing it whole.
  void patch(size_t offset, Bytes bytes);
  void store_patches();
  void pin(bool is_pinned) { is_pinned_ = is_pinned; }
  void serve_blob() { serves_blob_ = true; }

  // For its store, and the other cursors.
  void trip(int code, bool only_writers) noexcept;
  void note_new_view() noexcept;
  void note_write(uint32_t tree, std::optional<Bytes> key,
                  bool is_patch) noexcept;  // with no key, of every row
  void check_not_pinned_on(uint32_t tree) const;

 private:
  // In `ahead_bytes_`, an index's key follows its record.
  struct Ahead {
    int64_t rowid;
    size_t record_at;
    uint32_t record_size;
    uint32_t key_size;
  };

  const Store::Tree* tree();
  const Store::Tree& tree_to_write();
  void limit_to(Bytes prefix, bool is_whole_key);
  void find();
  void move(const auto& how);
  void settle(RowsPlace place);
  bool read_ahead();
  void end_run() noexcept;
  void note_stored(bool is_same_key);
  void tell_of_write(bool is_patch);

  Store& store_;
  uint32_t tree_ = 0;
  const Store::Tree* found_tree_ = nullptr;
  bool writes_ = false;
  size_t key_fields_ = 0;  // as SQLite counts them now
  Codec codec_;

  Entry
      entry_;  // in a gap, the first key that could follow it. On a row that was read ahead, `end_run` sets its key
  std::string new_key_;
  RowsPosition position_{};
  std::string limit_;  // steps stay among the keys that begin with this
  bool is_limit_whole_key_ = false;
  std::optional<EntryWalk> walk_;
  bool is_walk_here_ = false;  // or on the last row that was read ahead

  // A run is steps in one direction, with no seek or write between them.
  uint64_t run_steps_ = 0;
  bool is_run_backward_ = false;
  std::vector<Ahead> ahead_;
  size_t next_ahead_ = 0;
  std::string ahead_bytes_;

  int fault_ = SQLITE_OK;
  bool is_pinned_ = false;
  bool serves_blob_ = false;
  bool has_patches_ = false;
};

}  // namespace wharf::sqlite_rows
