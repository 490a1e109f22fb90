// What a durable stretch of the log has changed, group by group.
//
// While the log is in the kernel's cache, neither the time before the first group nor the memory grows with the stretch.
// The pages are listed from the index. A page's entries are then found as a reader finds them, so those that a later
// whole entry replaces are never read.
//
// Once that has had to wait for the disk often, it reads the stretch in order instead (checkpoint/sorted_log.h). So it
// does from the start if that is shorter than the index. Only the first way gets round damage.
#pragma once

#include "checkpoint/joiner.h"
#include "checkpoint/sorted_log.h"
#include "store/bundle.h"

namespace wharf {

// Every call may throw Overtaken.
class LogChanges {
 public:
  // `begin` is the horizon.
  LogChanges(const Log& log, const Grid& grid, LogPosition begin, LogPosition end,
             std::function<void()> show_progress);

  bool covers(LogPosition begin, LogPosition end) const { return begin == begin_ && end == end_; }
  // Whether it has had to read the whole stretch from the disk, as a successor would again.
  bool was_cold() const { return are_sorted_ && waits_ != 0; }

  // The next that has changes. It may also stop at one that has changed only since the stretch.
  std::optional<uint32_t> next_group(uint32_t from);
  // Those in a range that may have changes. Nullopt if it has more such pages, or that takes a further listing to tell.
  std::optional<std::vector<uint32_t>> groups_of_few_pages(uint32_t first_group, uint32_t end_group,
                                                           size_t pages_max);
  size_t sampled_pages() const { return sample_.size(); }  // all, unless there are thousands
  double share_before(uint32_t group) const;               // of the pages, roughly

  // Sets the versions of the group's pages: the last of each, and those that `snapshots` see. Returns how many
  // pages have any.
  uint32_t find_versions(uint32_t group, const Snapshots& snapshots, GroupVersions& versions);

 private:
  ScratchVector<Link>::const_iterator first_page_from(uint32_t group);
  bool list_more_from_log();
  void list_more();
  void sample_index();
  void list_more_from_index();
  void list_laps();
  template <class Visit>
  void for_each_page_in(uint32_t index, const Visit& visit);  // each in that bucket that has changed
  void preload_chains(size_t first);
  void follow_chain(Link link);
  void take_sorted(Link link);
  void watch_disk();
  void count_waits();
  Entry read_entry(const Link& link);

  const Log& log_;
  Grid grid_;
  LogPosition begin_;
  LogPosition end_;
  std::function<void()> show_progress_;
  uint64_t range_pages_;  // to list next
  // The newest entry of each changed page from `listed_from_` up to `listed_to_`, by page.
  ScratchVector<Link> pages_;
  bool are_sorted_ = false;  // so that `staged` is where its oldest change lies in `sorted_`
  size_t preloaded_to_ = 0;  // in that list
  uint64_t listed_from_ = 0;
  uint64_t listed_to_ = 0;
  std::vector<PageId> sample_;  // of all the changed pages, in order
  uint32_t entries_read_ = 0;
  Buffer buffer_;
  Joiner joiner_;
  SortedLog sorted_{log_, grid_, begin_, end_, show_progress_};
  bool reads_in_order_ = false;
  bool has_turned_cold_ = false;  // since the list was made
  bool met_damage_ = false;
  // Of the reads that were watched.
  uint64_t waits_ = 0;
  uint64_t entries_watched_ = 0;
  std::optional<std::pair<uint64_t, uint32_t>>
      watched_from_;  // the bytes from the disk, and the entries read
  uint32_t groups_found_ = 0;
};

// Whether any commit lies in that stretch, or damage that may hide one.
bool has_commits(const Log& log, LogPosition begin, LogPosition end);

}  // namespace wharf
