#pragma once

#include <fcntl.h>

#include <filesystem>
#include <string>

#include "platform/linux/description.h"
#include "platform/linux/hidden_files.h"
#include "platform/path.h"

namespace wharf::platform {

// A Path as openat and its kin take it. It must not outlive the Path.
struct At {
  explicit At(const Path& path) : At(unchecked(path)) {
    if (path.directory_) path.directory_->checked_descriptor(path);
  }
  // Saves a call, but if the application has closed the descriptor, this may lead anywhere.
  static At unchecked(const Path& path) {
    if (!path.directory_) return {path, AT_FDCWD, path.text_.c_str()};
    return {path, path.directory_->descriptor(), path.text_.c_str() + (path.text_.rfind('/') + 1)};
  }

  // Whether the path leads to one of the files of hide_new_database.
  static bool is_hidden(const Path& path) { return path.hidden_ && path.hidden_->has(path.name()); }
  static const HiddenFiles* hidden_beside(const Path& path) { return path.hidden_.get(); }  // or null
  // Like openat, but it finds those files too.
  int open(int flags, mode_t mode = 0) const {
    return is_hidden(path_) ? path_.hidden_->open(path_.name(), flags) : openat(directory, name, flags, mode);
  }

  std::string parent() const { return std::filesystem::path(name).replace_filename("."); }

  int directory;
  const char* name;

 private:
  At(const Path& path, int from, const char* to) : directory(from), name(to), path_(path) {}

  const Path& path_;
};

inline bool open_parent(Description& directory, const At& at, int flags) {
  const std::string parent = at.parent();
  return directory.open(
      [&] { return openat(at.directory, parent.c_str(), flags | O_DIRECTORY | O_CLOEXEC); });
}

}  // namespace wharf::platform
