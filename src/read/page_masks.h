// Says which of a group's pages a delta run has, from shared memory (read/wide_area.h).
//
// A delta buffer knows only the groups of each delta run. To learn that one page is not among them takes two reads for each,
// and in a large file that is nearly always the answer. So whoever writes a delta run leaves a mask for each of its groups.
//
// A mask is sealed with the delta run's digest, so it is true for as long as any root has that delta run, however late it was
// written. One that is torn or displaced fails its seal. Nothing depends on a mask being there.
#pragma once

#include "base/preload.h"
#include "read/wide_area.h"
#include "store/delta_run.h"

namespace wharf {

// For one thread at a time.
class PageMasks {
 public:
  PageMasks(const Region& region, const Grid& grid) : region_(region), grid_(grid), area_(region) {}

  // `versions` are all that it has, by page. It displaces the masks of the last that had this `rank` in its delta buffer.
  void leave(const DeltaRunRef& delta_run, size_t rank, const PageVersions& versions);

  bool rule_out(const DeltaRunRef& delta_run, PageId id);  // false if it may have the page

 private:
  struct Mask {
    uint64_t pages;
    uint64_t seal;
  };
  using Row = std::array<Mask, cache_line_bytes / sizeof(Mask)>;  // a group's

  char* row_of(uint32_t group);  // null until there is a wide area
  uint64_t seal_of(const DeltaRunRef& delta_run, uint32_t group, uint64_t pages) const;

  const Region& region_;
  Grid grid_;
  WideArea area_;
};

}  // namespace wharf
