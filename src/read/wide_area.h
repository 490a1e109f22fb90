// Shared memory that a session gets once it has many handles on a large file: up to 32 MiB, in huge pages. It holds
// hot pages (read/hot_pages.h) and page masks (read/page_masks.h).
//
// Their places move as it grows. Both verify all that they take from it, so lanes that disagree about the places only miss
// each other's contents.
#pragma once

#include "shared/region.h"

namespace wharf {

// One thread's view of it.
class WideArea {
 public:
  explicit WideArea(const Region& region) : region_(region) {}

  // Readies as much as the session's handles and a main file of that size deserve. It takes milliseconds.
  static void widen(const Region& region, uint64_t file_bytes);

  bool follow_widening() noexcept;  // true if the spans below have changed

  // Both are empty at first.
  MutableBytes for_masks() const { return area_.first(area_.size() / mask_share); }
  MutableBytes for_pages() const { return area_.subspan(area_.size() / mask_share); }

 private:
  static constexpr size_t mask_share = 4;

  const Region& region_;
  MutableBytes area_;
  uint64_t steps_seen_ = WideAreaState::steps_min - 1;
};

}  // namespace wharf
