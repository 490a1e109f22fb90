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
  void entered(const PageRef& leaf) override;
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
  std::string value_bytes_;
  MergeCursor merged_;
};

}  // namespace wharf::txn
