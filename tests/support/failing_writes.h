#pragma once

#include <sys/resource.h>

namespace wharf::test {

// Stands in for a failing disk where there are no hooks: for a while, this process can write to no file.
class FailingWrites {
 public:
  FailingWrites() {
    getrlimit(RLIMIT_FSIZE, &before_);
    const rlimit none{0, before_.rlim_max};
    setrlimit(RLIMIT_FSIZE, &none);
  }
  FailingWrites(const FailingWrites&) = delete;
  FailingWrites& operator=(const FailingWrites&) = delete;
  ~FailingWrites() { setrlimit(RLIMIT_FSIZE, &before_); }

 private:
  rlimit before_{};
};

}  // namespace wharf::test
