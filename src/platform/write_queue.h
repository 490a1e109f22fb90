// Lets direct writes go on without the file's lock, which buffered writers would otherwise wait for.
#pragma once

#include <cstdint>

#include "base/error_log.h"

namespace wharf::platform {

// For one thread at a time. To end one takes tens of milliseconds, and a process that dies with one keeps its locks for
// that long. If the system refuses to make it, that is recorded, and writes go without.
class WriteQueue {
 public:
  explicit WriteQueue(const ErrorLog& errors);
  WriteQueue(const WriteQueue&) = delete;
  WriteQueue& operator=(const WriteQueue&) = delete;
  ~WriteQueue() { end(); }

 private:
  friend class File;

  bool works() const;
  void end();  // it waits for the writes

  unsigned long context_ = 0;
  uint64_t made_in_ = 0;  // the fork_count of the process that made it
};

}  // namespace wharf::platform
