// Keeps an onlooker to one history. A copy may be written over the main file in place, and whole sessions may run on it between
// two of the onlooker's looks. Its header then passes for a later one of the same history, so only the epochs in the pages can tell.
#pragma once

#include "read/page_cache.h"
#include "tree/root_record.h"
#include "wharf/stats.h"

namespace wharf {

// One for each lane of an onlooker. Each check gives Errc::incompatible.
class HistoryGuard {
 public:
  HistoryGuard(const Region& region, PageCache& cache) : region_(region), cache_(cache) {}

  void before_pin();
  void after_pin(PageReader& snapshot);
  // Then, for a snapshot of the newest commit: whether it has the last one that any lane had shown before.
  void check_follows(PageReader& snapshot);
  // After each read of a page: whether the files that it came from still give the snapshot its own epoch.
  void check_after_read(LogPosition snapshot);

 private:
  using Files =
      std::pair<uint64_t, LogPosition>;  // the newest root's serial, and the floor of the newest session
  Files files() const;

  const Region& region_;
  PageCache& cache_;
  std::optional<uint64_t> tag_;  // of the snapshot's newest epoch, unless its first page is unreadable
  Files checked_;
  Point shown_;
};

}  // namespace wharf
