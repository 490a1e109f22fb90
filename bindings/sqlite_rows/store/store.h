// One connection's use of a file that has rows: its head, its numbered trees, and the cursors that are open on them.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "sqlite_rows/store/head.h"
#include "sqlite_rows/store/rowids.h"
#include "sqlite_rows/store/view.h"

namespace wharf::sqlite_rows {

class TreeCursor;

// The calls that are named like those of calls.h do what they say.
class Store {
 public:
  struct Tree {
    Table table;
    // Of an index. Its first entry fixes that, since SQLite's own count follows NOT NULL.
    size_t key_fields = 0;
  };

  Store(const char* path, int flags);  // as xOpen got them

  const std::string& path() const { return path_; }
  const sqlite::Handle& handle() const { return handle_; }
  sqlite::BusyHandler& busy_handler() { return busy_handler_; }
  View& view() { return view_; }
  const View& view() const { return view_; }
  Layout layout() const;  // now, outside any transaction

  Rowids& rowids() { return rowids_; }

  void begin(RowsAccess access, bool is_replay);
  void take_turn();
  void count_write();  // before it. A huge transaction takes the turn
  // Before a seek or a step. So does one that reads a huge amount, or it becomes a snapshot if it has not written.
  void count_read() {
    if (++reads_ % reads_per_look == 0) bound_read_notes();
  }
  void mark();
  bool retract();
  void open_sequences(uint32_t tree, bool is_autoincrement);
  void roll_back_to(int savepoint);
  void commit(bool keeps_view);
  void keep_only_view();
  void end() noexcept;

  const Head& head() const { return head_; }
  void set_meta(size_t index, uint32_t value);

  // Null for the schema's tree, until something is stored. It lasts until the next call that ends or undoes anything.
  const Tree* find_tree(uint32_t number, bool is_index);
  // The same for a write. `key_fields` is 0 for a table with rowids.
  const Tree& tree_to_write(uint32_t number, size_t key_fields);
  uint32_t create_tree();
  void drop_tree(uint32_t number);
  int64_t count_rows(uint32_t number, const std::function<void()>& go_on);  // which may throw
  void clear_tree(uint32_t number);

  std::vector<TreeCursor*>& cursors() { return cursors_; }
  // A cursor may hold writes to a blob. They must be stored before anything else is done.
  void note_patches() { has_patches_ = true; }
  void store_patches() {
    if (has_patches_) store_cursors_patches();
  }

 private:
  static constexpr uint64_t reads_per_look = 1024;

  void try_take_turn();
  void bound_read_notes();
  void read_head();
  void forget_trees() noexcept;
  Transaction& writer();
  void store_cursors_patches();
  void store_key_fields(Tree& tree, size_t key_fields);

  std::string path_;
  sqlite::BusyHandler busy_handler_;
  sqlite::Handle handle_;
  View view_{handle_, busy_handler_};
  Rowids rowids_{view_};
  Head head_;
  bool has_head_ = false;
  // Those that have been used. They hold for as long as the schema's stamp does, unless this transaction has changed one.
  std::map<uint32_t, Tree> trees_;
  uint64_t trees_stamp_ = 0;  // 0 until there is a schema
  bool has_changed_trees_ = false;
  bool has_patches_ = false;
  uint64_t writes_ = 0;  // in this transaction
  uint64_t reads_ = 0;
  std::optional<uint64_t> read_notes_max_;  // once it has many
  std::vector<TreeCursor*> cursors_;
};

}  // namespace wharf::sqlite_rows
