#pragma once

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <chrono>
#include <filesystem>
#include <system_error>

#include "record_format.h"

namespace torture {

inline Nanos now() {
  return std::chrono::nanoseconds(std::chrono::steady_clock::now().time_since_epoch()).count();
}

// Appends lines to one file of the record. What was flushed outlives a kill of this process.
class Recorder {
 public:
  Recorder(const std::filesystem::path& path, bool sync)
      : descriptor_(::open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | (sync ? O_SYNC : 0), 0644)) {
    if (descriptor_ < 0) throw std::system_error(errno, std::generic_category(), path.string());
  }
  Recorder(const Recorder&) = delete;
  Recorder& operator=(const Recorder&) = delete;
  ~Recorder() { ::close(descriptor_); }

  template <typename... Fields>
  void note(std::string_view event, const Fields&... fields) {
    buffer_ += event;
    (fmt::format_to(std::back_inserter(buffer_), " {}", fields), ...);
    buffer_ += '\n';
  }

  template <typename... Fields>
  void write(std::string_view event, const Fields&... fields) {
    note(event, fields...);
    flush();
  }

  void flush() {
    for (std::string_view rest = buffer_; !rest.empty();) {
      const ssize_t written = ::write(descriptor_, rest.data(), rest.size());
      if (written < 0) throw std::system_error(errno, std::generic_category(), "cannot write the record");
      rest.remove_prefix(written);
    }
    buffer_.clear();
  }

 private:
  int descriptor_;
  std::string buffer_;
};

}  // namespace torture
