#pragma once

#include <fcntl.h>

#include <filesystem>
#include <string>

#include "platform/linux/description.h"
#include "platform/path.h"

namespace wharf::platform {

// A Path as openat and its kin take it. It must not outlive the Path.
struct At {
  explicit At(const Path& path) : At(unchecked(path)) {
    if (path.directory_) path.directory_->checked_descriptor(path);
  }
  // Saves a call, but if the application has closed the descriptor, this may lead anywhere.
  static At unchecked(const Path& path) {
    if (!path.directory_) return {AT_FDCWD, path.text_.c_str()};
    return {path.directory_->descriptor(), path.text_.c_str() + (path.text_.rfind('/') + 1)};
  }

  std::string parent() const { return std::filesystem::path(name).replace_filename("."); }

  int directory;
  const char* name;

 private:
  At(int from, const char* to) : directory(from), name(to) {}
};

inline bool open_parent(Description& directory, const At& at, int flags) {
  const std::string parent = at.parent();
  return directory.open(
      [&] { return openat(at.directory, parent.c_str(), flags | O_DIRECTORY | O_CLOEXEC); });
}

}  // namespace wharf::platform
