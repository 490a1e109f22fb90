#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <cstdio>
#include <filesystem>
#include <string_view>
#include <utility>

#include "lmdb/errors.h"

namespace wharf::lmdb {

// An open file, or none.
class Descriptor {
 public:
  Descriptor() = default;
  // Takes over what a call returned. It avoids the standard streams' numbers, where a stray printf would
  // land.
  explicit Descriptor(int number) : number_(number) {
    if (number < 0 || number > STDERR_FILENO) return;
    number_ = fcntl(number, F_DUPFD_CLOEXEC, STDERR_FILENO + 1);
    close(number);
  }
  Descriptor(Descriptor&& other) noexcept : number_(std::exchange(other.number_, -1)) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~Descriptor() {
    if (number_ >= 0) close(number_);
  }

  // None on failure, with errno set.
  static Descriptor try_open(const std::filesystem::path& path, int flags, mode_t mode = 0600) {
    return Descriptor(::open(path.c_str(), flags | O_CLOEXEC, mode));
  }
  Descriptor try_open_in(const std::string& name, int flags, mode_t mode = 0600) const {
    return Descriptor(openat(number_, name.c_str(), flags | O_CLOEXEC, mode));
  }
  static Descriptor open(const std::filesystem::path& path, int flags, mode_t mode = 0600) {
    Descriptor result = try_open(path, flags, mode);
    if (!result) refuse(errno, path.c_str());
    return result;
  }

  explicit operator bool() const { return number_ >= 0; }
  int number() const { return number_; }

 private:
  int number_ = -1;
};

// Never replaces a file. Not every file system has both ways, and one keeps the old name too. Sets errno if it
// returns false.
inline bool try_publish(int folder, const char* from, const char* to) {
  return renameat2(folder, from, folder, to, RENAME_NOREPLACE) == 0 ||
         (errno == EINVAL && linkat(folder, from, folder, to, 0) == 0);
}

// Sets errno if it returns false.
inline bool try_write_all(int descriptor, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t written = TEMP_FAILURE_RETRY(write(descriptor, bytes.data(), bytes.size()));
    if (written < 0) return false;
    bytes.remove_prefix(written);
  }
  return true;
}

}  // namespace wharf::lmdb
