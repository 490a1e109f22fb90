#include "txn/shedding.h"

#include "base/hooks.h"
#include "store/extent_set.h"
#include "tree/space.h"

namespace wharf::txn {
namespace {

constexpr platform::Nanos nap_max = 20 * platform::millisecond;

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

// Errc::busy if another has the file. No row changes, and it stays closed however this ends.
void shed_free_pages(Location location, Options options) {
  location.way = Location::Way::in_memory;
  options.read_only = true;
  Pager pager(location, options);
  const Deadline deadline = pager.deadline();
  Packer packer =
      pager.packer({.deadline = [&] { return pager.deadline(); },
                    .on_piece = [&](uint64_t) { deadline.check_interrupted(pager.path(), "room"); }});
  packer.shed(free_groups(*pager.lane(), packer.grid()));
}

}  // namespace

// Whoever has the file may be making room, or may only be failing as we did. If there is still too little for a
// commit, the handle can at least read.
std::unique_ptr<Engine> open_making_room(const Location& location, const Options& options) {
  if (options.read_only || location.way != Location::Way::usual)
    return std::make_unique<Engine>(location, options);
  Location with_room = location;
  with_room.way = Location::Way::with_room;
  const Deadline deadline(options.timeout.count(), &options.interrupted);
  for (std::unique_ptr<Engine> engine;;) {
    if (!caught([&] { engine = std::make_unique<Engine>(with_room, options); }, Errc::no_space))
      return engine;
    bool is_taken = false;
    succeeds([&] { is_taken = caught([&] { shed_free_pages(location, options); }, Errc::busy).has_value(); });
    if (!is_taken || deadline.passed()) return std::make_unique<Engine>(location, options);
    pause_for_room(deadline, location.path);
  }
}

void pause_for_room(const Deadline& deadline, std::string_view path) {
  reached("open.waits_for_room");
  deadline.check_interrupted(path, "room");
  platform::sleep_for(deadline.nap(static_cast<platform::Nanos>(platform::random_u64() % nap_max)));
}

}  // namespace wharf::txn
