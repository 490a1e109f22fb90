#include "ops/backup_chain.h"

#include "base/fail.h"
#include "base/hooks.h"

namespace wharf::ops {
namespace {

[[noreturn]] void fail_order(const std::string& name, const auto&... cause) {
  fail(Errc::invalid_argument, name, cause...,
       "; give a full backup and then each of its increments, oldest first");
}

[[noreturn]] void fail_other_versions(const BackupReader& reader) {
  const BackupFrame& frame = reader.frame();
  fail(Errc::corrupt, reader.name(), "needs other versions of pages ", frame.first, " to ",
       frame.first + frame.count - 1,
       " than those it is applied to, which are damaged or are from a copy of ",
       "the database that went its own way; restore from a matching full backup");
}

}  // namespace

void fail_without_base(const std::string& increment) {
  fail_order(increment, "is an increment, and has no full backup to build on");
}

void BackupChain::check_next(const BackupReader& reader) const {
  const BackupHeader& next = reader.header();
  if (next.since == 0) {
    if (last_) fail_order(reader.name(), "is a full backup, but does not come first");
    return;
  }
  if (!last_ && !standby_) fail_without_base(reader.name());
  const Origin under = last_ ? origin_of(*last_) : standby_->origin;
  if (under.database_id != next.database_id || (last_ && last_->page_bytes != next.page_bytes)) {
    fail_order(reader.name(), "is an increment of another database");
  }
  if (next.since > under.next_since || next.position < under.position) {
    fail_order(reader.name(), "is out of order: it holds the changes from position ", next.since, " to ",
               next.position, ", but those from ", under.next_since, " come next");
  }
}

void BackupChain::append(BackupReader& reader, Meter& meter, const Output& output) {
  const uint32_t page_bytes = reader.header().page_bytes;
  while (reader.next_frame()) {
    const BackupFrame& frame = reader.frame();
    if (frame.kind == BackupFrame::stored) {
      take(frame.first, reader.pages(), page_bytes, output);
    } else {
      reached("restore.keeps_pages");
      if (!last_) take_from_standby(reader, output);
      if (!has_pages(frame)) fail_other_versions(reader);
    }
    meter.add(uint64_t{frame.count} * page_bytes);
  }
  meter.report();
  last_ = reader.header();
}

void BackupChain::take(PageId first, ByteSpan pages, uint32_t page_bytes, const Output& output) {
  output(uint64_t{first} * page_bytes, pages);
  for (PageId id = first; !pages.empty(); ++id, pages = pages.subspan(page_bytes)) {
    Checksums& run = checksums_[id / run_pages];
    run.of[id % run_pages] = header_of(pages.first(page_bytes)).checksum;
    run.known |= uint64_t{1} << id % run_pages;
  }
}

void BackupChain::take_from_standby(const BackupReader& reader, const Output& output) {
  const platform::File& file = *standby_.value().file;
  const BackupFrame& frame = reader.frame();
  const uint32_t page_bytes = reader.header().page_bytes;
  file.start_read(uint64_t{frame.first} * page_bytes, uint64_t{frame.count} * page_bytes);
  Buffer buffer;
  for (uint32_t done = 0; done < frame.count; done += BackupFrame::stored_pages_max) {
    const PageId first = frame.first + done;
    buffer.clear();
    const MutableBytes pages =
        buffer.extend(size_t{std::min(frame.count - done, BackupFrame::stored_pages_max)} * page_bytes);
    if (file.read(uint64_t{first} * page_bytes, pages) != pages.size() ||
        !are_backup_pages(first, pages, page_bytes)) {
      fail_other_versions(reader);
    }
    take(first, pages, page_bytes, output);
  }
}

bool BackupChain::has_pages(const BackupFrame& frame) const {
  uint64_t digest = 0;
  for (PageId id = frame.first; id != frame.first + frame.count; ++id) {
    const auto run = checksums_.find(id / run_pages);
    if (run == checksums_.end() || (run->second.known >> id % run_pages & 1) == 0) return false;
    digest = add_to_digest(digest, run->second.of[id % run_pages]);
  }
  return digest == frame.digest;
}

}  // namespace wharf::ops
