#include "txn/shedding.h"

#include "pager/pager.h"
#include "store/extent_set.h"
#include "tree/space.h"

namespace wharf::txn {
namespace {

// Those with no page in use, and none that lists the free ones.
std::vector<uint32_t> free_groups(Lane& lane, const Grid& grid) {
  ExtentSet pages;
  lane.pin(Start::ordered);
  tree::walk_free_pages(
      lane,
      [&](tree::Run run) {
        pages.add({run.first, run.count});
      },
      [](PageId) {});
  lane.unpin();
  std::vector<uint32_t> groups;
  for (const Extent run : pages.extents()) {
    for (uint64_t group = grid.group_of(run.first + grid.group_pages - 1);
         group < run.end() / grid.group_pages; ++group)
      groups.push_back(group);
  }
  return groups;
}

}  // namespace

bool shed_free_pages(Location location, Options options) {
  location.to_shed = true;
  options.read_only = true;
  Pager pager(location, options);
  const Deadline deadline = pager.deadline();
  Packer packer =
      pager.packer({.deadline = [&] { return pager.deadline(); },
                    .on_piece = [&](uint64_t) { deadline.check_interrupted(pager.path(), "room"); }});
  const uint64_t size = pager.files().main_reader().status().size;
  packer.shed(free_groups(*pager.lane(), packer.grid()));
  return pager.files().main_reader().status().size < size;
}

}  // namespace wharf::txn
