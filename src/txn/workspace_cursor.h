// A cursor in a transaction: it sees the transaction's writes, and notes the keys that it covers.
#pragma once

#include "txn/workspace.h"

namespace wharf::txn {

// Its methods do what Cursor's do. It must be destroyed before its transaction commits or ends.
class WorkspaceCursor final : private tree::LeafObserver {
 public:
  WorkspaceCursor(Workspace& workspace, Table table, Range range);
  ~WorkspaceCursor() override;

  bool seek(Bytes key);
  bool seek_before(std::optional<Bytes> key);  // no key lies past the end
  bool step(Direction direction) {
    if (place_ != Place::on_row) return stay_off_rows();
    if (writable_ || direction != merged_.direction()) return step_with_care(direction);
    place_ = Place::lost;  // in case it throws
    return land(merged_.step());
  }

  // Steps, and gives `visit` each row until that returns false. It must not use the transaction. If this throws, the rows
  // that it has given are not noted as read.
  bool step_while(Direction direction, const auto& visit) {
    if (!step(direction)) return false;
    end_streak();
    place_ = Place::lost;
    bool on_row = true;
    while (on_row && visit(key(), value())) on_row = merged_.step();
    return arrive(on_row);
  }
  // Just after a move forward to a row. Steps on as far as is free, and returns through how many rows.
  uint32_t skip_rows() {
    const uint32_t rows = merged_.skip_rows();
    if (rows != 0) arrive(true);
    return rows;
  }

  bool valid() const { return place_ == Place::on_row; }
  Bytes key() const { return merged_.key(); }
  Bytes value();
  void value_into(ValueSink& sink);

 private:
  enum class Place : uint8_t { no_row, on_row, lost };

  // Rows that the cursor has stepped through, each of which had been written when it was left.
  struct Streak {
    uint64_t rows = 0;
    uint64_t began_at = 0;  // the write set's version
    std::string first;
    std::string last;
  };

  void entered(const PageRef& leaf) override;
  bool seek_past_gap(std::optional<Bytes> key, Direction direction);
  void extend_streak();
  void end_streak() noexcept;
  bool is_stretch_full();
  bool repeats_read(std::optional<Bytes> key, Direction direction);
  bool step_with_care(Direction direction);
  bool start_at(std::optional<Bytes> key, Direction direction, bool same_read);
  bool arrive(bool on_row);
  bool land(bool on_row) {
    place_ = on_row ? Place::on_row : Place::no_row;
    return on_row;
  }
  bool stay_off_rows() const;
  Read& read() { return workspace_.reads().edit(read_index_.value()); }
  void finish_read() noexcept;

  Workspace& workspace_;
  Table table_;
  Range range_;
  const Shape& shape_;
  bool writable_;
  bool notes_;
  Place place_ = Place::no_row;
  uint64_t writes_version_ = 0;
  std::optional<size_t> read_index_;
  // The read is new, so its beginning is not yet where a backward walk has got to.
  bool covers_nothing_ = false;
  std::string start_;
  std::optional<Gap> gap_;
  Streak streak_;
  std::string value_bytes_;
  MergeCursor merged_;
  WriteSet::Loans::iterator loan_;  // if it is writable
};

}  // namespace wharf::txn
