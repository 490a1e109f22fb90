// A file that gets its name only once it is whole and durable.
//
// Until then it is called that name plus "-partial", and is locked. One that a killed process left behind
// is removed by the next attempt.
#pragma once

#include "platform/file.h"

namespace wharf::ops {

class PendingFile {
 public:
  // It gets the owner and mode of `like`, which may be null.
  PendingFile(std::string path, const platform::File* like);
  PendingFile(const PendingFile&) = delete;
  PendingFile& operator=(const PendingFile&) = delete;
  ~PendingFile();

  const platform::File& file() const { return file_; }
  // Sends what is written to the disk as it goes, so that no burst at the end stalls other writers.
  void write(uint64_t offset, ByteSpan bytes);
  void publish();

 private:
  std::string path_;
  platform::File file_;
  platform::File waiter_;  // a second description, so that waiting uses up no failure that sync would report
  uint64_t unsent_bytes_ = 0;
  bool published_ = false;
};

}  // namespace wharf::ops
