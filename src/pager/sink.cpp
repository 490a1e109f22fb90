#include "pager/sink.h"

#include "base/hooks.h"

namespace wharf {
namespace {

// The page cache keeps a write in one folio, and each later checkpoint of one page pays for its whole size.
constexpr size_t run_bytes_max = 64 << 10;
constexpr uint64_t write_back_bytes = 4 << 20;

}  // namespace

MainFileSink::MainFileSink(const Session& session, Position stamp)
    : file_(session.open_main_writer()),
      waiter_(session.main_file()),
      page_bytes_(session.page_bytes()),
      stamp_(stamp) {}

void MainFileSink::write(PageId id, ByteSpan body) {
  INVARIANT(id > first_user_page && body.size() + sizeof(PageHeader) <= page_bytes_);
  const uint64_t offset = id * page_bytes_;
  if (offset != run_offset_ + run_.size() || offset % run_bytes_max == 0) {
    write_run();
    run_offset_ = offset;
  }
  const MutableBytes page = run_.extend(page_bytes_);
  std::fill(std::copy(body.begin(), body.end(), body_of(page).data()), page.data() + page.size(), '\0');
  stamp_page(page, id, stamp_);
}

void MainFileSink::write_run() {
  if (run_.size() == 0) return;
  file_.write(run_offset_, run_.span());
  if (run_offset_ != dirty_.offset + dirty_.bytes || dirty_.bytes >= write_back_bytes) {
    if (dirty_.bytes != 0) file_.start_write_back(dirty_.offset, dirty_.bytes);
    if (in_flight_.bytes != 0) waiter_.await_write_back(in_flight_.offset, in_flight_.bytes);
    in_flight_ = std::exchange(dirty_, {run_offset_, 0});
  }
  dirty_.bytes += run_.size();
  run_offset_ += run_.size();
  run_.clear();
}

void MainFileSink::sync() {
  write_run();
  if (!planted("skip_bulk_sync")) file_.sync();
}

}  // namespace wharf
