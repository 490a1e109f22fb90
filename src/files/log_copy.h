// Puts a copy of a log that was deleted while in use under the log's name, so that a crash loses nothing.
//
// The session goes on with the deleted file, and its commits fail. A copy that is unfinished or out of date ends before
// the main file's note does, and so is refused as a missing log would be.
#pragma once

#include "files/file_set.h"

namespace wharf {

class LogCopy {
 public:
  explicit LogCopy(const FileSet& files) : files_(files) {}

  static bool may_exist(const FileSet& files);  // as any handle's

  // Whether the log is deleted while the main file is not, and this holds no copy of it that reaches `durable`.
  bool is_wanted(LogPosition durable) const;
  // Call once the note says `durable`. It does nothing if another file has the name, such as another handle's copy.
  void make(LogPosition durable);
  void follow_rights() const;

 private:
  const FileSet& files_;
  std::optional<platform::File> copy_;
  LogPosition copied_to_{};
};

}  // namespace wharf
