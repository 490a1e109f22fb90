// Copies pages out of the main file.
//
// A system call costs about as much as the copy. A mapping avoids it, but takes 2 MB of page tables for
// each GB touched, in every process. So only a lane that reads pages at a high rate uses one.
#pragma once

#include <memory>

#include "pager/page.h"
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
  void prefetch(PageId first, uint32_t count, uint64_t page_bytes) const;

  bool busy() const { return mapping_ != nullptr; }

 private:
  void review();

  const platform::File& file_;
  const MainMapping& shared_;
  std::shared_ptr<const platform::Mapping> mapping_;
  uint64_t mapped_bytes_ = 0;  // that were in the file
  PageId last_id_ = 0;
  uint32_t calls_ = 0;
  platform::Nanos window_start_ = 0;
  uint32_t cold_credit_ = 0;  // above 0 while reads have lately had to wait for the disk
};

}  // namespace wharf
