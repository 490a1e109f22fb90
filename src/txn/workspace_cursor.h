// A cursor in a transaction: it sees the transaction's writes, and notes the keys that it covers.
#pragma once

#include "txn/workspace.h"

namespace wharf::txn {

// Its methods do what Cursor's do. It must be destroyed before its transaction commits or ends.
class WorkspaceCursor final : private tree::LeafObserver {
 public:
  WorkspaceCursor(Workspace& workspace, Table table, Range range);

  bool seek(Bytes key);
  bool seek_before(std::optional<Bytes> key);  // no key lies past the end
  bool step(Direction direction) {
    if (!valid_) return false;
    if (writable_ || direction != merged_.direction()) return step_with_care(direction);
    valid_ = false;  // in case it throws
    return valid_ = merged_.step();
  }

  bool valid() const { return valid_; }
  Bytes key() const { return merged_.key(); }
  Bytes value();
  void value_into(ValueSink& sink);

 private:
  // A stretch that the last seek found empty. Only a put or a rollback can change that, so the same seek can
  // start past it. Otherwise "erase the first row, until there is none" would take quadratic time.
  struct Gap {
    std::optional<std::string> from;
    Direction direction;
    std::string to;
    uint64_t revivals;
  };

  void entered(const PageRef& leaf) override;
  bool seek_past_gap(std::optional<Bytes> key, Direction direction);
  bool step_with_care(Direction direction);
  bool start_at(std::optional<Bytes> key, Direction direction, bool same_read);
  bool arrive(bool on_row);
  Read& read() { return workspace_.reads().keys[read_index_]; }

  Workspace& workspace_;
  Table table_;
  Range range_;
  const Shape& shape_;
  bool writable_;
  bool notes_;
  bool valid_ = false;
  uint64_t writes_version_ = 0;
  size_t read_index_ = 0;
  std::string start_;
  std::optional<Gap> gap_;
  std::string value_bytes_;
  MergeCursor merged_;
};

}  // namespace wharf::txn
