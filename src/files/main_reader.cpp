#include "files/main_reader.h"

#include <algorithm>
#include <mutex>

#include "base/fail.h"
#include "base/hooks.h"
#include "base/preload.h"

namespace wharf {
namespace {

using platform::Nanos;

constexpr uint32_t review_calls = 256;
constexpr Nanos busy_read = 20 * platform::microsecond;  // 50,000 pages a second is a high rate
constexpr Nanos hungry_lead = 400 * platform::millisecond;
constexpr Nanos lead_max = platform::second;

constexpr uint32_t zone_pages = 512;
constexpr uint8_t mapped_heat = 128;  // a read adds one
constexpr uint8_t scan_heat = 32;     // or this, if it is next to the last

constexpr Nanos cold_read = 30 * platform::microsecond;
constexpr uint32_t cold_credit_reads = 1024;  // timed reads, and hints
constexpr uint32_t mapped_reads_per_timed = 16;
constexpr uint32_t cheap_prefetch_pages = 8;  // so many that the call costs little beside their own calls

// The processor does not look ahead across pages. Asking for the next one in parts keeps memory busy
// throughout, and wastes less where that page has not been faulted in yet.
void copy_looking_ahead(MutableBytes page, const char* from, const char* next) {
  const size_t part = page.size() / 4;
  for (size_t at = 0; at < page.size(); at += part) {
    preload(next + at, part);
    platform::copy_shared(&page[at], from + at, part);
  }
}

}  // namespace

std::shared_ptr<const platform::Mapping> MainMapping::covering(const platform::File& file,
                                                               uint64_t bytes) const {
  const std::lock_guard lock(mutex_);
  if (!mapping_ || mapping_->size() < bytes) {
    mapping_ = std::make_shared<platform::Mapping>(file.map(2 * bytes, platform::Access::read));
  }
  return mapping_;
}

void MainReader::note_wait(Nanos start) {
  if (platform::now() - start > cold_read) {
    cold_credit_ = cold_credit_reads;
  } else if (cold_credit_ > 0) {
    --cold_credit_;
  }
}

void MainReader::read(PageId id, MutableBytes page) {
  const Nanos start = platform::now();
  std::ranges::fill(page.subspan(file_.read(id * page.size(), page)), 0);
  note_wait(start);
}

bool MainReader::is_mapped(PageId id) const {
  return id < mapped_pages_ && heat_[id / zone_pages] >= mapped_heat;
}

bool MainReader::reads_fast() const {
  return lead_ >= hungry_lead;
}

void MainReader::read_quickly(PageId id, MutableBytes page) {
  if (++calls_ % review_calls == 0) review(page.size());
  const auto stride = static_cast<int32_t>(id - std::exchange(last_id_, id));
  const bool scanning = stride == 1 || stride == -1;
  if (!is_mapped(id)) {
    read_past_mapping_ |= id >= mapped_pages_;
    if (sometimes("reader.map")) {
      lead_ = lead_max;
      map_to_end(page.size());
      std::ranges::fill(heat_, mapped_heat);
    } else if (lead_ > 0 && id < mapped_pages_) {
      heat_[id / zone_pages] += scanning ? scan_heat : 1;
    }
    return read(id, page);
  }
  const bool timed = calls_ % mapped_reads_per_timed == 0;
  const Nanos start = timed ? platform::now() : 0;
  const char* bytes = mapping_->data() + id * page.size();
  if (scanning) {
    copy_looking_ahead(page, bytes, bytes + stride * std::ssize(page));
  } else {
    platform::copy_shared(page.data(), bytes, page.size());
  }
  if (timed) note_wait(start);
}

bool MainReader::try_copy_mapped(uint64_t offset, MutableBytes into, uint64_t page_bytes) {
  if (!reads_fast()) return false;
  if (offset + into.size() > mapped_pages_ * page_bytes) {
    read_past_mapping_ = true;
    return false;
  }
  platform::copy_shared(into.data(), mapping_->data() + offset, into.size());
  return true;
}

void MainReader::preload_mapped(uint64_t offset, size_t size, uint64_t page_bytes) const {
  if (offset + size <= mapped_pages_ * page_bytes) preload(mapping_->data() + offset, size);
}

void MainReader::review(size_t page_bytes) {
  const Nanos now = platform::now();
  const Nanos elapsed = now - std::exchange(reviewed_at_, now);
  lead_ = std::clamp<Nanos>(lead_ + review_calls * busy_read - elapsed, 0, lead_max);
  if (std::exchange(read_past_mapping_, false) && lead_ > 0) map_to_end(page_bytes);
}

void MainReader::map_to_end(size_t page_bytes) {
  try {
    const uint64_t pages = file_.status().size / page_bytes;
    heat_.resize(std::max<size_t>(heat_.size(), pages / zone_pages + 1));
    mapping_ = shared_.covering(file_, pages * page_bytes);
    mapped_pages_ = pages;
  } catch (const Error&) {
    mapped_pages_ = 0;  // short of address space; reads go on without
  }
}

bool MainReader::may_prefetch(uint32_t count) const {
  return count >= cheap_prefetch_pages || cold_credit_ > 0;
}

void MainReader::prefetch(PageId first, uint32_t count, uint64_t page_bytes) {
  const bool cheap = count >= cheap_prefetch_pages && !(is_mapped(first) && is_mapped(first + count - 1));
  if (!cheap) {
    if (cold_credit_ == 0) return;
    --cold_credit_;  // or a lane whose pages are all cached would go on asking for ever
  }
  file_.start_read(first * page_bytes, count * page_bytes);
}

}  // namespace wharf
