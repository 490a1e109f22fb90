// Finds the pages that no checkpoint could store, because the disk cannot read their leaf of the map. A commit that
// wrote one would keep the log from being reset, and so in time stop all others.
#pragma once

#include "shared/region.h"
#include "store/map.h"
#include "store/root.h"

namespace wharf {

// For one thread at a time.
class MapProbe {
 public:
  MapProbe(const Region& region, const platform::File& file) : region_(region), file_(file) {}

  // See PageEditor::storable_from.
  PageId storable_from(PageId first, uint32_t count);
  void forget() { last_leaf_.reset(); }  // so that the next answer is the disk's

 private:
  bool is_readable(uint32_t group);

  const Region& region_;
  const platform::File& file_;
  Grid grid_ = grid_of(region_);
  MapReader reader_{file_, grid_};
  uint64_t root_serial_ = 0;
  TreeTop map_;
  std::optional<uint32_t> last_leaf_;
  bool last_is_readable_ = true;
};

}  // namespace wharf
