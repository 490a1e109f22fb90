#include "files/direct_pages.h"

#include "base/fail.h"

namespace wharf {

DirectPages::DirectPages(const FileSet& files, uint32_t page_bytes, LogPosition stamp)
    : file_(files.open_main_writer()),
      writer_(file_, files.main_reader()),
      page_bytes_(page_bytes),
      stamp_(stamp) {}

void DirectPages::write(PageId id, ByteSpan body) {
  INVARIANT(id > first_user_page && body.size() + sizeof(PageHeader) <= page_bytes_);
  const uint64_t offset = id * page_bytes_;
  if (offset != run_offset_ + run_.size() || offset % PacedWriter::piece_bytes == 0) {
    write_run();
    run_offset_ = offset;
  }
  const MutableBytes page = run_.extend(page_bytes_);
  std::fill(std::copy(body.begin(), body.end(), body_of(page).data()), page.data() + page.size(), '\0');
  stamp_page(page, id, stamp_);
}

void DirectPages::write_run() {
  writer_.write(run_offset_, run_.span());
  run_offset_ += run_.size();
  run_.clear();
}

void DirectPages::sync() {
  write_run();
  writer_.sync();
}

}  // namespace wharf
