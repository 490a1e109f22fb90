#pragma once

#include "log/log.h"
#include "store/bundle.h"

namespace wharf {

// The entries in a durable stretch of the log, by page. It may throw Overtaken.
class LogChanges {
 public:
  // `show_progress(long_step)` is called often, and with true before a step that cannot call it.
  LogChanges(const Log& log, const Grid& grid, LogPosition begin, LogPosition end,
             const std::function<void(bool long_step)>& show_progress);

  bool covers(LogPosition begin, LogPosition end) const { return begin == begin_ && end == end_; }
  size_t page_count() const { return pages_.size(); }

  std::optional<uint32_t> next_group(uint32_t from) const;  // that has changes
  double share_before(uint32_t group) const;                // of the pages

  // Adds a version for each of the group's entries.
  void append_versions(uint32_t group, GroupVersions& versions, const std::function<void()>& show_progress);

 private:
  const Log& log_;
  Grid grid_;
  LogPosition begin_;
  LogPosition end_;
  std::vector<Link> entries_;  // by page, and then oldest first
  std::vector<PageId> pages_;
  Buffer buffer_;
};

// Whether any commit lies in that stretch.
bool has_commits(const Log& log, LogPosition begin, LogPosition end);

}  // namespace wharf
