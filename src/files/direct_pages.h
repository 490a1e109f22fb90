#pragma once

#include "base/buffer.h"
#include "files/paced_writer.h"
#include "base/page_image.h"
#include "attach/session.h"

namespace wharf {

// Needs no announcements: nobody else uses its pages until it has synced them, or its process is dead.
class MainFilePages final : public DirectPages {
 public:
  MainFilePages(const Session& session, Position stamp);

  void write(PageId id, ByteSpan body) override;
  void sync() override;

 private:
  void write_run();

  platform::File file_;
  PacedWriter writer_;
  uint64_t page_bytes_;
  Position stamp_;
  Buffer run_;
  uint64_t run_offset_ = 0;
};

}  // namespace wharf
