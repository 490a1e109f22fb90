// Writes much of a file, and sends it to the disk as it goes, so that no burst at the end stalls commits.
//
// It goes in small pieces. A cache keeps a write in one unit of that size, and counts all of it as dirty
// when a checkpoint later changes one page. That holds for the page cache here, and for that of a virtual
// machine's host, which then pauses the whole disk.
#pragma once

#include "platform/file.h"

namespace wharf {

class BulkWriter {
 public:
  static constexpr uint64_t piece_bytes = 32 << 10;

  // `waiter` is a second description of the file, so that waiting uses up no failure that a sync of `file`
  // would report.
  BulkWriter(const platform::File& file, const platform::File& waiter) : file_(file), waiter_(waiter) {}

  void write(uint64_t offset, ByteSpan bytes);

 private:
  const platform::File& file_;
  const platform::File& waiter_;
  uint64_t older_end_ = 0;
  uint64_t newer_bytes_ = 0;
};

}  // namespace wharf
