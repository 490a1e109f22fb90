#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <filesystem>
#include <string_view>
#include <utility>

#include "lmdb/errors.h"

namespace wharf::lmdb {

// An open file, or none.
class Descriptor {
 public:
  Descriptor() = default;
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
    Descriptor result;
    result.number_ = ::open(path.c_str(), flags | O_CLOEXEC, mode);
    return result;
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

inline void write_all(int descriptor, std::string_view bytes, const char* what) {
  while (!bytes.empty()) {
    const ssize_t written = TEMP_FAILURE_RETRY(write(descriptor, bytes.data(), bytes.size()));
    if (written < 0) refuse(errno, what);
    bytes.remove_prefix(written);
  }
}

}  // namespace wharf::lmdb
