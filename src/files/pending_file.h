// A file that gets its name only once it is whole and durable.
//
// Until then it is called that name plus ".wharf-partial", and is locked. One that a killed process left
// behind is removed by the next attempt.
#pragma once

#include "files/paced_writer.h"

namespace wharf {

class PendingFile {
 public:
  // It gets the owner and mode of `like`, which may be null, but no right that the umask or the file that it
  // replaces would deny.
  PendingFile(platform::Path path, const platform::File* like);
  PendingFile(const PendingFile&) = delete;
  PendingFile& operator=(const PendingFile&) = delete;
  ~PendingFile();

  const platform::File& file() const { return file_; }
  void write(uint64_t offset, ByteSpan bytes) { writer_.write(offset, bytes); }
  void give_way() { writer_.give_way(); }
  void publish();
  // The first half of that. The file keeps its flag, and its name is not yet durable.
  void take_name();
  bool has_name() const { return published_; }

  static bool is_held(const platform::File& file);  // as some PendingFile's

 private:
  platform::Path path_;
  platform::File file_;
  platform::File waiter_;
  PacedWriter writer_{file_, waiter_};
  bool published_ = false;
};

}  // namespace wharf
