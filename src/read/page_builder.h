// Builds a page as of a position: a base from the main file, with the page's log entries since the
// horizon applied in order.
//
// The base may be torn, or newer than the horizon, because a checkpoint is writing it or crashed doing
// so. The entries hold every byte that differs, so the result is still right for any position at or past
// that checkpoint's target. Hence we apply first and verify afterwards. For an earlier position the
// checksum or the stamp gives it away, and the page comes from the retained versions.
//
// In format 2 the base is the version that the newest root stores (read/stored_pages.h), for any snapshot.
#pragma once

#include <unordered_map>

#include "files/file_set.h"
#include "log/log.h"
#include "read/retained.h"
#include "read/stored_pages.h"

namespace wharf {

// For one thread at a time.
class PageBuilder {
 public:
  PageBuilder(const Log& log, const FileSet& files);

  // The page as of `at`. If no snapshot is registered there and a checkpoint has passed it, this throws
  // Overtaken.
  void read(PageId id, LogPosition at, bool registered, MutableBytes page);

  void prefetch(PageId first, uint32_t count);

  // Finds what changed the page in [since, at). False if the log no longer says.
  bool find_changes(PageId id, LogPosition since, LogPosition at);
  bool has_changes() const { return !chain_.empty(); }
  // Applies what was found. False if the result is not intact.
  bool apply_changes(PageId id, MutableBytes page) const;

  // The rest may throw Overtaken, and their results hold only if the horizon has not moved meanwhile.

  Link newest_entry(PageId id, LogPosition floor);  // below `floor` if it has none since
  // Finds the entries in [floor, at), back to the newest whole one, starting from the page's `newest`.
  void find_chain(Link newest, LogPosition floor, LogPosition at);
  bool needs_base() const { return chain_.empty() || !chain_.back().header.whole(); }
  void apply_chain(PageId id, MutableBytes page) const;

  // The page as the main file has it, unverified, or as it was carried with `horizon`.
  void read_base(PageId id, Horizon horizon, MutableBytes page);
  const std::unordered_map<PageId, LogPosition>& carried(Horizon horizon);

  // Makes every lane load afresh what it cached before `position`.
  static void distrust_caches_below(const Region& region, LogPosition position) {
    region->cache.distrusted_below.raise(position);
  }

  RetainedReader& retained() { return retained_; }
  MainReader& main() { return main_; }

 private:
  void read_through_root(StoredPages& stored, PageId id, LogPosition at, bool registered, MutableBytes page);
  bool read_carried(PageId id, Horizon horizon, MutableBytes page);
  bool try_read(PageId id, LogPosition at, Horizon horizon, MutableBytes page, bool quickly = false);
  bool try_read_retained(PageId id, LogPosition at, Horizon horizon, MutableBytes page);
  bool try_find_changes(PageId id, LogPosition since, LogPosition at);
  [[noreturn]] void fail_unreadable(PageId id, LogPosition at, Horizon horizon, MutableBytes page);
  [[noreturn]] void fail_expired(PageId id) const;
  [[noreturn]] void fail_damaged(PageId id) const;

  const Region& region_;
  const Log& log_;
  MainReader main_;
  std::optional<StoredPages> stored_;  // in format 2
  RetainedReader retained_;
  Buffer entries_;
  std::vector<Entry> chain_;  // newest first
  LogPosition carry_list_{};
  std::unordered_map<PageId, LogPosition> carried_;
  uint64_t base_checksum_ = 0;  // of the base that the last try_read_retained started from
};

}  // namespace wharf
