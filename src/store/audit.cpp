#include "store/audit.h"

#include "base/fail.h"

namespace wharf {

void audit_blocks(const platform::File& file, const Grid& grid, const RootRef& ref) {
  const auto fail_damaged = [&](const auto&... cause) {
    fail(Errc::corrupt, file.path(), cause..., "; salvage the database or restore a backup");
  };
  const std::optional<Root> root = read_root(file, grid, ref, Sections::both);
  if (!root) fail_root_damaged(file.path());

  ExtentSet owned;
  const auto own = [&](Extent extent) {
    if (owned.overlaps(extent) || extent.end() > root->end)
      fail_damaged("the ", extent.count, " blocks from ", extent.first,
                   " have two owners, or lie past the end");
    owned.add(extent);
  };
  own({0, 1});
  own(ref.blocks);
  for (const Extent extent : root->free) own(extent);
  for (uint32_t index = 0; index < root->zones.size(); ++index) {
    const ZoneMap map(file, root->zones[index], grid.first_group(index));
    if (map.damaged_lines != 0)
      fail_damaged("the map of the pages from ", grid.first_page(grid.first_group(index)), " is damaged");
    own(root->zones[index].map.blocks(grid));
    ExtentSet bundles;
    for (const Line& line : map.lines) {
      own(line.image.place.blocks(grid));
      for (const Part& bundle : line.bundles) bundles.add(bundle.place.blocks(grid));
    }
    for (const Extent extent : bundles.extents()) own(extent);
  }
  if (owned.block_count() != root->end)
    fail_damaged(root->end - owned.block_count(), " blocks have no owner");
}

}  // namespace wharf
