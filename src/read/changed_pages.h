// Finds the pages that have changed since a position, without reading any of them.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "log/log.h"

namespace wharf {

// For a snapshot that was taken before it was made, it has every page whose stamp is at least `since`. It has a few
// others too (store/changed_groups.h), and free ones, so the caller goes by each page's own stamp.
class ChangedPages {
 public:
  // `file` is the main file, of the present format. `show_progress` may throw.
  ChangedPages(const Log& log, const platform::File& file, LogPosition since,
               const std::function<void()>& show_progress);

  void add(PageId id);
  bool has(PageId id) const;
  std::optional<PageId> first_from(PageId id) const;

 private:
  void add_from_log(const Log& log, LogPosition since);

  std::vector<uint64_t> words_;
};

}  // namespace wharf
