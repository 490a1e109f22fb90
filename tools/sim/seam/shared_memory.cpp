// The simulator's definitions of platform/shared_memory.h. Its processes all use the file's own bytes, so one
// of them cannot lose its mapping. tests/platform/shared_memory_test.cpp does that to real ones, at every
// step.
#include "platform/shared_memory.h"

namespace wharf::platform {

void SharedMemory::prepare(const File& /*file*/) {}

SharedMemory::SharedMemory(const File& file, size_t /*fixed_bytes*/, size_t bytes_max)
    : file_(file), mapping_(file.map(bytes_max, Access::write)) {
  static std::atomic<uint64_t> canary = canary_value;
  canary_ = &canary;
}

bool SharedMemory::write_back_failed() const {
  return failed_;
}

bool SharedMemory::write_back_failed_lately() const {
  return failed_;
}

void expect_faults() {}

}  // namespace wharf::platform
