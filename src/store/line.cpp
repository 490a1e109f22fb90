#include "store/line.h"

namespace wharf {

uint64_t Line::pages() const {
  uint64_t pages = image.pages;
  for (const Part& bundle : bundles) pages |= bundle.pages;
  return pages;
}

uint64_t Line::bundle_bytes() const {
  uint64_t bytes = 0;
  for (const Part& bundle : bundles) bytes += bundle.place.bytes();
  return bytes;
}

LogPosition Line::newest() const {
  LogPosition newest = image.newest;
  for (const Part& bundle : bundles) newest = std::max(newest, bundle.newest);
  return newest;
}

ExtentSet blocks_of(std::span<const Line> lines, const Grid& grid) {
  ExtentSet blocks;
  for (const Line& line : lines) {
    blocks.add(line.image.place.blocks(grid));
    blocks.add(line.past.place.blocks(grid));
    for (const Part& bundle : line.bundles) blocks.add(bundle.place.blocks(grid));
  }
  return blocks;
}

}  // namespace wharf
