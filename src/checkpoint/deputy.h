// Which handles of a large crowd start threads for the work that all of them need: sweeps, growing the file, zeros and flushes.
//
// A process keeps about a megabyte for good once it has done that work: threads, their heaps, and page tables for the log. If it fell to
// whoever happened to commit, an overload would pass it through the whole crowd, and the kernel's cache would pay. So it falls to a few
// *deputies*, which look for it after their own commits. A committer becomes one when the log has gone far since any of them last looked.
// So there come to be just enough of them, and one that is dead, paused, idle or slow is made up for with nobody asking which.
#pragma once

#include "log/log.h"

namespace wharf {

// One handle's standing. Thread-safe.
class Deputy {
 public:
  explicit Deputy(const Log& log) : log_(log) {}

  // Whether this handle should now look for such work. Outside a large crowd each one should.
  [[nodiscard]] bool after_commit() noexcept;
  bool may_work() const { return is_deputy_.load() != 0 || !log_.region().is_large_crowd(); }

 private:
  const Log& log_;
  Atomic<uint32_t> is_deputy_{};
};

}  // namespace wharf
