// A block of a file that cannot be read. This program defines pread and pwrite itself.
#pragma once

#include <cstdint>
#include <string>

namespace wharf::test {

// While this lasts, in this process, a read that touches the 4 KiB around `offset` fails. So does a write of only part
// of it, and one of all of it mends it, unless it is `beyond_mending`. There are at most two at a time.
class BadSector {
 public:
  static constexpr int64_t bytes = 4096;

  BadSector(const std::string& path, uint64_t offset, bool beyond_mending = false);
  BadSector(const BadSector&) = delete;
  BadSector& operator=(const BadSector&) = delete;
  ~BadSector();

 private:
  size_t place_;
};

}  // namespace wharf::test
