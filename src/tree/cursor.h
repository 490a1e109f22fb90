// Reading a tree. A tree is named by its root page, which never changes.
//
// Every change to a leaf's rows or to the range of keys that it covers changes the leaf's page, and so
// does freeing it (except by destroy_chunk). So an unchanged leaf proves that what was read from it still
// holds, absent keys included. (A leaf that one commit frees and creates again may have the same bytes
// as before. It counts as changed because the handle gives every created page a new stamp.) For leaves that
// move between trees, the rule holds only of both trees together (graft.h).
#pragma once

#include <optional>
#include <string_view>

#include "tree/path.h"
#include "tree/value.h"

namespace wharf::tree {

struct Found {
  PageRef leaf;  // covers the key, whether or not it has it
  std::optional<Value> value;
};

Found find(PageReader& pages, PageId root, std::string_view key);

// It reads only the root.
inline bool is_empty(PageReader& pages, PageId root) {
  const HeldNode held = read_node(pages, root);
  return held.node.is_leaf() && held.node.count() == 0;
}

// Told of each leaf that a cursor enters, even one that it only passes through.
class LeafObserver {
 public:
  virtual ~LeafObserver() = default;
  virtual void entered(const PageRef& leaf) = 0;
};

// Walks a tree in key order. It starts on no row, and each move returns whether it ended on one.
// It keeps the pages that it has read, so make a new one after the tree or the snapshot changes.
class Cursor {
 public:
  Cursor(PageReader& pages, PageId root, LeafObserver* observer = nullptr)
      : pages_(&pages), observer_(observer), path_(pages, root) {}

  bool first();
  bool last();
  bool seek(std::string_view key);         // the first row at or after `key`
  bool seek_before(std::string_view key);  // the last row before `key`

  // Both are false if it was on no row.
  bool next() {
    if (!valid_) return false;
    Step& at = path_.leaf();
    return ++at.index < at.node.count() ? load_row() : leave_leaf(Direction::forward);
  }
  bool previous() { return valid_ && step_back(); }
  // From a row. Returns through how many rows.
  uint32_t skip_to_end_of_leaf() {
    Step& at = path_.leaf();
    const uint32_t rows = at.node.count() - 1 - at.index;
    at.index += rows;
    load_row();
    return rows;
  }

  // The current row, until the next move.
  bool valid() const { return valid_; }
  std::string_view key() const { return {key_, key_bytes_}; }
  [[gnu::always_inline]] Value value() const { return path_.leaf().node.value(path_.leaf().index); }
  const PageRef& leaf() const { return path_.leaf().page; }

 private:
  bool load_row() {
    const Step& at = path_.leaf();
    const size_t prefix_bytes = at.node.prefix().size();
    valid_ = false;  // in case the row is damaged
    key_bytes_ = prefix_bytes + at.node.copy_suffix(at.index, key_ + prefix_bytes);
    return valid_ = true;
  }
  bool step_back() {
    Step& at = path_.leaf();
    if (at.index == 0) return leave_leaf(Direction::backward);
    --at.index;
    return load_row();
  }
  void begin_walk();
  void enter_leaf();
  bool settle_forward();
  bool leave_leaf(Direction direction);
  void prefetch(Direction direction);

  PageReader* pages_;
  LeafObserver* observer_;
  bool valid_ = false;
  uint32_t key_bytes_ = 0;
  uint32_t leaves_walked_ = 0;  // since the last seek
  uint32_t leaves_prefetched_ = 0;
  Path path_;
  char key_[limits::key_bytes_max + head_bytes];
};

}  // namespace wharf::tree
