// Rewrites 16 aligned bytes in the first sector of one file, again and again.
//
// On a core that has just woken, a write call with its guards takes about 6 microseconds. So after some dozens of
// writes, this stores to a mapping instead. A store that fails raises SIGBUS, and is then repeated as a write call.
#pragma once

#include "platform/file.h"

namespace wharf::platform {

// For one thread at a time.
class StartWriter {
 public:
  static constexpr size_t start_bytes = 16;
  static constexpr uint32_t calls_before_mapping = 64;

  explicit StartWriter(const File& file, uint32_t offset = 0) : file_(file), offset_(offset) {}

  // Makes the system calls that let the next `write` do without any. None of the program's own code may run in between.
  // It needs none if `before` has just made them.
  void prepare(const StartWriter* before = nullptr) noexcept;
  // As File::write.
  void write(std::span<const char, start_bytes> bytes);

 private:
  const File& file_;
  uint32_t offset_;
  Mapping mapping_;
  uint64_t calls_ = 0;
  bool is_prepared_ = false;
};

}  // namespace wharf::platform
