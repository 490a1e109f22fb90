// Large buffers that a handle's last transactions have left, for its next ones.
//
// The heap gives such memory back to the system at once, and to fault it in again costs several times as much as to fill it.
#pragma once

#include <vector>

#include "base/buffer.h"
#include "shared/worker.h"

namespace wharf::txn {

// Thread-safe. It frees what it has within two seconds of its last use.
class SpareBuffers {
 public:
  explicit SpareBuffers(const ErrorLog& errors)
      : trimmer_(errors, "memory.trim", [this] { return trim(); }) {}

  Buffer take(size_t bytes);  // an empty one, which has room for so many if a spare one does
  void give_back(Buffer buffer) noexcept;

 private:
  std::optional<platform::Nanos> trim();

  platform::Mutex mutex_;
  std::vector<Buffer> buffers_;
  uint64_t kept_bytes_ = 0;
  uint64_t returned_bytes_ = 0;  // ever
  bool was_used_ = false;        // since the last trim
  Worker trimmer_;
};

}  // namespace wharf::txn
