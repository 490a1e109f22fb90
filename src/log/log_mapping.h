// One handle's mapping of the log, made only once it pays.
//
// A mapping saves a system call for each entry that is read. But it costs a fault for each 64 KiB, and the
// kernel looks at every mapping of a page each time that a flush writes it. Among a thousand processes, each
// reads few of the entries, and those two would be most of a commit's time.
//
// On XFS it is made at once. There a read call takes the file's lock, and a crowd of them holds up the flushes.
#pragma once

#include "shared/region.h"

namespace wharf {

class Log;

// Thread-safe.
class LogMapping {
 public:
  explicit LogMapping(const Log& log) : log_(log) {}

  // Call for each entry that is read. Null until the handle has read the log densely.
  const char* for_read() const {
    const char* data = data_.load();
    return data != nullptr ? data : count_read();
  }
  // For one who has had the mapping from that. Only a node's log can be longer than a lone database maps.
  bool covers(uint32_t segment) const { return segment < segments_; }

 private:
  const char* count_read() const;
  void map() const;

  const Log& log_;
  mutable Atomic<const char*> data_{};
  mutable platform::Mutex mutex_;
  mutable platform::Mapping mapping_;
  mutable uint32_t segments_ = 0;
  // Of the current sample. Threads may lose each other's counts.
  mutable Counter reads_{};
  mutable Counter sampled_from_{};
};

}  // namespace wharf
