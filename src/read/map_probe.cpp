#include "read/map_probe.h"

#include "log/root_ref.h"

namespace wharf {

// Wrong bytes are no obstacle: they are a later root's, or a checkpoint marks the line as lost.
bool MapProbe::is_readable(uint32_t group) {
  if (const RootRef ref = newest_root(region_); ref.serial != root_serial_) {
    const std::optional<Root> root = read_root(file_, grid_, ref);
    if (!root) return true;
    map_ = root->map;
    root_serial_ = ref.serial;
  }
  const LinePlace place = reader_.locate(map_, group);
  Line line;
  return !caught([&] { std::ignore = reader_.read(place, line); }, Errc::io);
}

PageId MapProbe::storable_from(PageId first, uint32_t count) {
  const uint64_t leaf_pages = grid_.first_page(lines_per_leaf(grid_));
  uint64_t from = first;
  for (uint64_t id = first; id < uint64_t{first} + count; id = (id / leaf_pages + 1) * leaf_pages) {
    if (last_leaf_ != id / leaf_pages) {
      last_is_readable_ = is_readable(grid_.group_of(id));
      last_leaf_ = id / leaf_pages;
    }
    if (!last_is_readable_) from = (id / leaf_pages + 1) * leaf_pages;
  }
  return std::min<uint64_t>(from, limits::pages_max);
}

}  // namespace wharf
