// Puts a backup's pages, which come in order, into frames (backup_format.h).
#pragma once

#include "ops/backup/backup_format.h"
#include "tree/run.h"

namespace wharf::ops {

class BackupWriter {
 public:
  // `epochs` are for a header of version 3.
  BackupWriter(const WriteBytes& output, BackupHeader header, std::span<const BackupEpoch> epochs = {});

  void add_stored(ByteSpan page);
  void add_unchanged(tree::Run run);
  BackupInfo finish();

 private:
  void extend_frame(BackupFrame::Kind kind, PageId id, uint32_t count_max);
  void start_frame(const BackupFrame& frame);
  void seal_frame();
  void send();

  const WriteBytes& output_;
  BackupInfo info_;
  Buffer unsent_;
  BackupFrame frame_;
  size_t frame_offset_ = 0;
  uint64_t last_checksum_;
};

}  // namespace wharf::ops
