// Copies pages out of the main file.
//
// A system call costs about as much as the copy. A mapping avoids it, but its faults cost as much as hundreds
// of calls for each zone of 512 pages, and each zone takes a page table in every process. So a lane maps only
// the zones that it has read often, at times when it was reading at a high rate.
#pragma once

#include <memory>
#include <vector>

#include "base/page.h"
#include "platform/file.h"
#include "platform/process.h"

namespace wharf {

// One handle's mapping of the main file, made on demand and replaced as the file grows. Thread-safe.
class MainMapping {
 public:
  std::shared_ptr<const platform::Mapping> covering(const platform::File& file, uint64_t bytes) const;

 private:
  mutable platform::Mutex mutex_;
  mutable std::shared_ptr<const platform::Mapping> mapping_;
};

// For one thread at a time.
class MainReader {
 public:
  MainReader(const platform::File& file, const MainMapping& shared) : file_(file), shared_(shared) {}

  // What lies past the end of the file reads as zeros.
  void read(PageId id, MutableBytes page);
  // The same, but through the mapping if that is worthwhile, where a failure also reads as zeros.
  void read_quickly(PageId id, MutableBytes page);
  void prefetch(PageId first, uint32_t count, uint64_t page_bytes);
  bool may_prefetch(uint32_t count) const;  // if not, a call for that many pages would do nothing

  // For less than a page, where the call costs far more than the copy. False, with nothing done, unless the
  // lane reads fast and the mapping has those bytes.
  bool try_copy_mapped(uint64_t offset, MutableBytes into, uint64_t page_bytes);

  void preload_mapped(uint64_t offset, size_t size, uint64_t page_bytes) const;  // a hint for the processor

  // Whether it has lately read tens of thousands of pages at a high rate.
  bool reads_fast() const;

 private:
  bool is_mapped(PageId id) const;
  void review(size_t page_bytes);
  void map_to_end(size_t page_bytes);
  void note_wait(platform::Nanos start);

  const platform::File& file_;
  const MainMapping& shared_;
  std::shared_ptr<const platform::Mapping> mapping_;
  uint64_t mapped_pages_ = 0;  // that were in the file
  std::vector<uint8_t> heat_;  // of each zone of those pages
  bool read_past_mapping_ = false;
  PageId last_id_ = 0;
  uint32_t calls_ = 0;
  platform::Nanos reviewed_at_ = 0;
  // Each read adds 20 us, and time that passes is taken off. So it grows only above 50,000 reads a second.
  platform::Nanos lead_ = 0;
  uint32_t cold_credit_ = 0;  // above 0 while reads have lately had to wait for the disk
};

}  // namespace wharf
