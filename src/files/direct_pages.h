#pragma once

#include "base/buffer.h"
#include "base/page_image.h"
#include "files/file_set.h"
#include "files/paced_writer.h"

namespace wharf {

// Needs no announcements: nobody else uses its pages until it has synced them, or its process is dead.
class MainFilePages final : public DirectPages {
 public:
  MainFilePages(const FileSet& files, uint32_t page_bytes, LogPosition stamp);

  void write(PageId id, ByteSpan body) override;
  void sync() override;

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
