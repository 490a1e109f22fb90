// Reads the kernel's small text files.
#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <cstdlib>
#include <optional>
#include <string>

#include "platform/linux/description.h"

namespace wharf::platform {

// Empty if the file cannot be read.
inline std::string start_of_proc_file(const char* path, size_t size = 256) {
  std::string text(size, '\0');
  if (Description file; file.open([&] { return open(path, O_RDONLY | O_CLOEXEC); }))
    uninterrupted([&] { return read(file.descriptor(), text.data(), text.size() - 1); });
  text.resize(text.find('\0'));
  return text;
}

// For one that the kernel hands over in a single read.
inline std::string whole_proc_file(const char* path) {
  for (size_t size = 16 << 10;; size *= 8) {
    if (std::string text = start_of_proc_file(path, size); text.size() + 1 < size) return text;
  }
}

// The number that follows `label` there.
inline std::optional<uint64_t> number_in_proc(const char* path, std::string_view label, int base) {
  const std::string text = start_of_proc_file(path);
  const size_t at = text.find(label);
  if (at == std::string::npos) return std::nullopt;
  return std::strtoull(&text[at + label.size()], nullptr, base);
}

}  // namespace wharf::platform
