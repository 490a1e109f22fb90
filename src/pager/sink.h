#pragma once

#include "base/buffer.h"
#include "pager/bulk_writer.h"
#include "pager/page_image.h"
#include "pager/session.h"

namespace wharf {

// Needs no announcements: nobody else uses its pages until it has synced them, or its process is dead.
class MainFileSink final : public PageSink {
 public:
  MainFileSink(const Session& session, Position stamp);

  void write(PageId id, ByteSpan body) override;
  void sync() override;

 private:
  void write_run();

  platform::File file_;
  BulkWriter writer_;
  uint64_t page_bytes_;
  Position stamp_;
  Buffer run_;
  uint64_t run_offset_ = 0;
};

}  // namespace wharf
