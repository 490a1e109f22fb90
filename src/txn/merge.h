// Reading a table through whatever lies over its tree: layers, and a transaction's own writes.
#pragma once

#include <memory>

#include "tree/cursor.h"
#include "txn/catalog.h"
#include "txn/read_set.h"
#include "txn/write_set.h"

namespace wharf::txn {

using tree::Direction;

// Lists the leaves entered in one Read.
class LeafNotes final : public tree::LeafObserver {
 public:
  explicit LeafNotes(Read* read) : read_(read) {}
  void entered(const PageRef& leaf) override {
    if (read_ != nullptr) read_->served_by(leaf.id());
  }

 private:
  Read* read_;
};

// The committed value under `key`. If `read` is given, the leaves consulted are listed in it.
tree::Found find_committed(PageReader& pages, const Shape& shape, Bytes key, Read* read = nullptr);

bool layer_erases(PageReader& pages, const Layer& layer, Bytes key, Read* read = nullptr);

// One of the sorted inputs of a merge.
class Source {
 public:
  virtual ~Source() = default;
  // Forward, the first row at or after `key`. Backward, the last before it. No key lies past the end.
  virtual bool seek(std::optional<Bytes> key, Direction direction) = 0;
  virtual bool step(Direction direction) = 0;
  virtual Bytes key() const = 0;
  virtual bool is_tombstone() const = 0;
  // The erased range that hides `key` in the sources below. Good until the next call.
  virtual std::optional<KeyRange> erased_around(Bytes key) = 0;
};

class TreeSource final : public Source {
 public:
  TreeSource(PageReader& pages, Layer trees, tree::LeafObserver* observer)
      : rows(pages, trees.rows, observer), pages_(pages), erased_root_(trees.erased), observer_(observer) {}

  bool seek(std::optional<Bytes> key, Direction direction) override;
  bool step(Direction direction) override {
    return direction == Direction::forward ? rows.next() : rows.previous();
  }
  Bytes key() const override { return rows.key(); }
  bool is_tombstone() const override { return rows.value().flag; }
  std::optional<KeyRange> erased_around(Bytes key) override;

  tree::Cursor rows;

 private:
  PageReader& pages_;
  PageId erased_root_;
  tree::LeafObserver* observer_;
  std::unique_ptr<tree::Cursor> erased_;
  std::string end_buffer_;
};

class BufferSource final : public Source {
 public:
  bool seek(std::optional<Bytes> key, Direction direction) override;
  bool seek_past(Bytes key, Direction direction);
  bool step(Direction direction) override;
  Bytes key() const override { return row->first; }
  bool is_tombstone() const override { return row->second.kind == Write::Kind::erase; }
  std::optional<KeyRange> erased_around(Bytes key) override { return writes->erased_around(key); }

  const TableWrites* writes = nullptr;
  TableWrites::Rows::Iterator row;
};

// Walks the visible rows of one range, in the direction of its last seek.
class MergeCursor {
 public:
  MergeCursor(PageReader& pages, const Shape& shape, KeyRange range, tree::LeafObserver* observer);
  MergeCursor(const MergeCursor&) = delete;
  MergeCursor& operator=(const MergeCursor&) = delete;

  // As Source::seek; `key` must not lie outside the range on the side that the walk starts from.
  // `writes` lies over everything until the next seek, and must not change before then. It may be null.
  bool seek(std::optional<Bytes> key, Direction direction, const TableWrites* writes = nullptr);
  bool step() {
    if (input_count_ != 1 || !base_) return step_merged();
    return base_->step(direction_) && in_range(key_ = base_->key());
  }

  // Forward, to the last row of its leaf, if nothing could lie between. Returns through how many rows.
  uint32_t skip_rows() {
    if (input_count_ != 1 || !base_ || range_.end) return 0;
    const uint32_t rows = base_->rows.skip_to_end_of_leaf();
    key_ = base_->key();
    return rows;
  }

  // A step after the writes of the last seek have changed, other than by a rollback.
  bool step_after_writes();
  const TableWrites* writes() const { return buffer_.writes; }
  Direction direction() const { return direction_; }
  // The current row, which comes either from `writes` or from a tree.
  Bytes key() const { return key_; }
  const Write* buffered() const { return stored_ == nullptr ? &buffered_ : nullptr; }
  [[gnu::always_inline]] tree::Value stored() const { return stored_->rows.value(); }

 private:
  struct Input {
    Source* source;
    bool on_row;
  };

  bool in_range(Bytes key) const {
    return direction_ == Direction::forward ? range_.ends_after(key)
                                            : range_.begin.empty() || key >= range_.begin;
  }
  bool step_merged();
  bool settle();
  uint32_t nearest() const;
  bool skip_erased_range(uint32_t winner);
  void step_below(uint32_t winner, Bytes key);
  void step_past(uint32_t winner);

  KeyRange range_;
  Direction direction_ = Direction::forward;
  Bytes key_;
  const TreeSource* stored_ = nullptr;
  Write buffered_;
  ScratchFile::Block spilled_;  // in which those two may lie
  uint32_t input_count_ = 0;
  uint32_t winner_ = 0;
  std::array<Input, layer_sets_max + 2> inputs_;  // topmost first
  BufferSource buffer_;
  std::vector<std::unique_ptr<TreeSource>> layers_;
  std::optional<TreeSource> base_;  // none for a table that is not committed yet
};

}  // namespace wharf::txn
