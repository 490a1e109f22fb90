#include "log/root_ref.h"

namespace wharf {

// A reference is wider than one swap. So its checksum goes first, into the place that the root in force does
// not use, and the last step publishes it.
void install_root(const Region& region, const RootRef& root, LogPosition logged_to) {
  RootState& state = region->reset.root;
  state.checksums[root.serial % 2].raise({root.serial, root.checksum});
  state.logged_to.raise(logged_to);
  state.newest.raise({root.serial, root.copies.pack()});
}

// A checksum is replaced only by that of the root after next, whose record is ordered only once the next one
// is installed. So a mismatch means that `newest` has moved on. An onlooker skips roots, so there it may be about to.
RootRef newest_root(const Region& region) {
  const RootState& state = region->reset.root;
  for (;;) {
    const Pair newest = state.newest.load();
    const Pair checksum = state.checksums[newest.key % 2].load();
    if (checksum.key == newest.key) return {newest.key, Copies::unpack(newest.value), checksum.value};
    if (region->reset.followed_floor.load() != no_position) {
      platform::yield();
      continue;
    }
    PROTOCOL(region, state.newest.key() > newest.key);
  }
}

}  // namespace wharf
