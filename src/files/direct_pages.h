#pragma once

#include "base/buffer.h"
#include "base/page_image.h"
#include "files/file_set.h"
#include "files/paced_writer.h"

namespace wharf {

// Takes pages that nothing refers to yet straight to the main file, without the log. Their numbers must
// have been reserved by a durable commit, and never used before. Runs of consecutive numbers are fastest.
// Needs no announcements: nobody else uses its pages until it has synced them, or its process is dead.
class DirectPages {
 public:
  // `stamp` is the position of the first commit that reserved any of the pages to be written.
  DirectPages(const FileSet& files, uint32_t page_bytes, LogPosition stamp);

  void write(PageId id, ByteSpan body);  // a short body is padded with zeros
  void sync();                           // after this, a commit may refer to the pages

 private:
  void write_run();

  platform::File file_;
  PacedWriter writer_;
  uint64_t page_bytes_;
  LogPosition stamp_;
  Buffer run_;
  uint64_t run_offset_ = 0;
};

}  // namespace wharf
