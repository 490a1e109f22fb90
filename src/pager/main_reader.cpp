#include "pager/main_reader.h"

#include <algorithm>
#include <mutex>

#include "base/fail.h"
#include "base/hooks.h"

namespace wharf {
namespace {

constexpr uint32_t window_calls = 1024;
constexpr platform::Nanos busy_window = 10 * platform::millisecond;  // 100,000 pages a second
constexpr platform::Nanos cold_read = 30 * platform::microsecond;
constexpr uint32_t cold_credit_reads = 1024;
constexpr uint32_t cheap_prefetch_pages = 8;  // so many that the call costs little even if it is needless
constexpr size_t cache_line_bytes = 64;

}  // namespace

std::shared_ptr<const platform::Mapping> MainMapping::covering(const platform::File& file,
                                                               uint64_t bytes) const {
  const std::lock_guard lock(mutex_);
  if (!mapping_ || mapping_->size() < bytes) {
    mapping_ = std::make_shared<platform::Mapping>(file.map(2 * bytes, platform::Access::read));
  }
  return mapping_;
}

void MainReader::read(PageId id, MutableBytes page) {
  const platform::Nanos start = platform::now();
  std::ranges::fill(page.subspan(file_.read(id * page.size(), page)), 0);
  if (platform::now() - start > cold_read) {
    cold_credit_ = cold_credit_reads;
  } else if (cold_credit_ > 0) {
    --cold_credit_;
  }
}

void MainReader::read_quickly(PageId id, MutableBytes page) {
  const uint64_t offset = id * page.size();
  if (offset + page.size() > mapped_bytes_) {
    if (++calls_ % window_calls == 0 || sometimes("reader.map")) review();
    return read(id, page);
  }
  const char* bytes = mapping_->data() + offset;
  platform::copy_shared(page.data(), bytes, page.size());
  // The processor does not look ahead across pages, so in a scan we ask for the next one.
  const auto stride = static_cast<int32_t>(id - std::exchange(last_id_, id));
  if (stride == 1 || stride == -1) {
    const char* next = stride == 1 ? bytes + page.size() : bytes - page.size();
    for (size_t at = 0; at < page.size(); at += cache_line_bytes) __builtin_prefetch(next + at);
  }
}

void MainReader::review() {
  const platform::Nanos now = platform::now();
  if (now - std::exchange(window_start_, now) > busy_window && !mapping_) return;
  try {
    const uint64_t bytes = file_.status().size;
    mapping_ = shared_.covering(file_, bytes);
    mapped_bytes_ = bytes;
  } catch (const Error&) {
    mapped_bytes_ = 0;  // short of address space; reads go on without
  }
}

void MainReader::prefetch(PageId first, uint32_t count, uint64_t page_bytes) const {
  if (count >= cheap_prefetch_pages || cold_credit_ > 0)
    file_.start_read(first * page_bytes, count * page_bytes);
}

}  // namespace wharf
