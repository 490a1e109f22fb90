// A quorum can neither confirm nor take back a commit that most voters cannot store, so it would answer nothing more. Each host
// therefore tells the others how many pages it has room for, and a primary begins no group past what a majority has.
#pragma once

#include <span>

#include "files/file_set.h"
#include "shared/region.h"

namespace wharf {

// How many pages the database could have here, if the log gave back all that it can do without. It errs low. While there is no
// room it stays within the answer `before`, so that what erases have taken past that does not raise it.
PageId pages_that_fit(const Region& region, const FileSet& files, PageId before);

// The Errc::no_space of a primary whose own disk may have room.
struct QuorumLacksSpace : Error {
  using Error::Error;
};
// Call before ordering a commit of this host's own that creates these pages. One on the way to an erase may have a few more.
void check_quorum_has_room(const Region& region, std::span<const PageId> created, bool is_for_erase);
bool is_past_quorums_room(const Region& region, PageId id, bool is_for_erase = false);

}  // namespace wharf
