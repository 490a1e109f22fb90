#pragma once

#include <sys/resource.h>

namespace wharf::test {

// Stands in for a failing disk where there are no hooks: for a while, this process can write to no file.
class FailingWrites {
 public:
  explicit FailingWrites(rlim_t from_offset = 0) {
    getrlimit(RLIMIT_FSIZE, &before_);
    const rlimit limit{from_offset, before_.rlim_max};
    setrlimit(RLIMIT_FSIZE, &limit);
  }
  FailingWrites(const FailingWrites&) = delete;
  FailingWrites& operator=(const FailingWrites&) = delete;
  ~FailingWrites() { setrlimit(RLIMIT_FSIZE, &before_); }

 private:
  rlimit before_{};
};

}  // namespace wharf::test
