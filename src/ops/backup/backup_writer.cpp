#include "ops/backup/backup_writer.h"

#include "base/hooks.h"
#include "log/record.h"

namespace wharf::ops {
namespace {

constexpr size_t output_bytes = 256 << 10;

}  // namespace

BackupWriter::BackupWriter(const WriteBytes& output, BackupHeader header, std::span<const BackupEpoch> epochs)
    : output_(output), info_(info_of(header)) {
  seal(mutable_bytes_of(header), 0);
  unsent_.append(bytes_of(header));
  last_checksum_ = header.checksum;
  if (!header.is_sparse()) return;
  const ByteSpan bytes(reinterpret_cast<const char*>(epochs.data()), epochs.size_bytes());
  start_frame({.kind = BackupFrame::epochs,
               .count = static_cast<uint32_t>(epochs.size()),
               .digest = checksum(bytes)});
  unsent_.append(bytes);
}

void BackupWriter::add_stored(ByteSpan page) {
  extend_frame(BackupFrame::stored, header_of(page).id, BackupFrame::stored_pages_max);
  frame_.digest = add_to_digest(frame_.digest, header_of(page).checksum);
  ++frame_.count;
  unsent_.append(page);
  store(unsent_.data() + unsent_.size() - page.size() + offsetof(PageHeader, older), uint32_t{0});
  ++info_.pages;
  if (is_marked_lost(page, header_of(page).id)) ++info_.lost_pages;
}

void BackupWriter::add_unchanged(tree::Run run) {
  while (run.count != 0) {
    extend_frame(BackupFrame::unchanged, run.first, BackupFrame::unchanged_pages_max);
    const uint32_t taken = std::min(run.count, BackupFrame::unchanged_pages_max - frame_.count);
    frame_.count += taken;
    run = {run.first + taken, run.count - taken};
  }
}

BackupInfo BackupWriter::finish() {
  reached("backup.before_end");
  start_frame({.kind = BackupFrame::end});
  seal_frame();
  send();
  return info_;
}

// Leaves a frame that has room for that page.
void BackupWriter::extend_frame(BackupFrame::Kind kind, PageId id, uint32_t count_max) {
  if (kind != frame_.kind || id != frame_.first + frame_.count || frame_.count == count_max)
    start_frame({.kind = kind, .first = id});
}

void BackupWriter::start_frame(const BackupFrame& frame) {
  if (frame_.kind != BackupFrame::end) seal_frame();
  if (unsent_.size() >= output_bytes) send();
  frame_ = frame;
  frame_offset_ = unsent_.size();
  unsent_.extend(sizeof frame);
}

void BackupWriter::seal_frame() {
  seal(mutable_bytes_of(frame_), last_checksum_);
  last_checksum_ = frame_.checksum;
  store(unsent_.data() + frame_offset_, frame_);
}

void BackupWriter::send() {
  output_({unsent_.data(), unsent_.size()});
  info_.bytes += unsent_.size();
  unsent_.clear();
}

}  // namespace wharf::ops
