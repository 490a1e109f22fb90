// What a durable stretch of the log has changed, group by group.
//
// Neither the time before the first group nor the memory grows with the stretch. The pages are listed from the
// index, unless the stretch is sound and the shorter to read. A page's entries are then found as a reader finds
// them, so those that a later whole entry replaces are never read.
#pragma once

#include "log/log.h"
#include "store/bundle.h"

namespace wharf {

// Every call may throw Overtaken.
class LogChanges {
 public:
  // `begin` is the horizon.
  LogChanges(const Log& log, const Grid& grid, LogPosition begin, LogPosition end,
             std::function<void()> show_progress);

  bool covers(LogPosition begin, LogPosition end) const { return begin == begin_ && end == end_; }

  // The next that has changes. It may also stop at one that has changed only since the stretch.
  std::optional<uint32_t> next_group(uint32_t from);
  double share_before(uint32_t group) const;  // of the pages, roughly

  // Sets the versions of the group's pages: the last of each, and those that `snapshots` see. Returns how many
  // pages have any.
  uint32_t find_versions(uint32_t group, const Snapshots& snapshots, GroupVersions& versions);

 private:
  std::vector<Link>::const_iterator first_page_from(uint32_t group);
  void list_from_log();
  void sample_index();
  void list_more_from_index();
  void list_laps();
  template <class Visit>
  void for_each_page_in(uint32_t index, const Visit& visit);  // each in that bucket that has changed
  void preload_chains(size_t first);
  Versions versions_of(Link link, const Snapshots& snapshots);
  Entry read_entry(const Link& link);

  const Log& log_;
  Grid grid_;
  LogPosition begin_;
  LogPosition end_;
  std::function<void()> show_progress_;
  uint64_t range_pages_;  // to list next
  // The newest entry of each changed page from `listed_from_` up to `listed_to_`, by page.
  std::vector<Link> pages_;
  size_t preloaded_to_ = 0;  // in that
  uint64_t listed_from_ = 0;
  uint64_t listed_to_ = 0;
  std::vector<PageId> sample_;  // of all the changed pages, in order
  uint32_t entries_read_ = 0;
  Buffer buffer_;
  Versions series_;
  Overlay overlay_;
};

// Whether any commit lies in that stretch, or damage that may hide one.
bool has_commits(const Log& log, LogPosition begin, LogPosition end);

}  // namespace wharf
