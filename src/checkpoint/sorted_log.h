// The changes of a stretch of the log, read in order and sorted by page.
//
// That suits a log that is short, or is not in the kernel's cache. Its memory is bounded, so a long stretch takes a
// few passes, each for the next range of pages.
#pragma once

#include "base/grid.h"
#include "checkpoint/scratch.h"
#include "log/log.h"
#include "store/version.h"

namespace wharf {

class SortedLog {
 public:
  struct Change {
    VersionHeader header;
    ByteSpan delta;
  };

  // The stretch is durable.
  SortedLog(const Log& log, const Grid& grid, LogPosition begin, LogPosition end,
            const std::function<void()>& show_progress)
      : log_(log), grid_(grid), begin_(begin), end_(end), show_progress_(show_progress) {}
  SortedLog(const SortedLog&) = delete;
  SortedLog& operator=(const SortedLog&) = delete;
  ~SortedLog() { clear(); }

  // Takes the changes of as many whole groups from `first_page` on as fit, and returns where those end: UINT64_MAX
  // if it has all, and `first_page` if even one has too many. It throws as Log::scan does.
  uint64_t read_from(uint64_t first_page);
  void clear();

  // Of the last pass, by page, and then oldest first.
  size_t size() const { return keys_.size(); }
  PageId page_at(size_t index) const { return keys_[index] >> 32; }
  Change change_at(size_t index) const;

 private:
  void wait_for(const Span& span) const;
  void add(LogPosition position, const EntryHeader& entry, ByteSpan delta);
  void cut(double share_read);
  uint64_t bytes_used() const { return changes_.size() + keys_.size() * sizeof(uint64_t); }

  const Log& log_;
  Grid grid_;
  LogPosition begin_;
  LogPosition end_;
  const std::function<void()>& show_progress_;
  uint64_t first_page_ = 0;
  uint64_t end_page_ = 0;
  uint64_t bytes_max_ = 0;
  Buffer changes_;                // in the log's order
  ScratchVector<uint64_t> keys_;  // for each, its page and then its offset in that
};

}  // namespace wharf
