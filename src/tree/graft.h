// Moving whole leaves from one tree to another by changing only branches, so that their rows are not written again.
//
// A grafted leaf's page does not change, although it comes to cover other keys (compare cursor.h). That is sound only for
// a source that lies over the target and gains no keys, as a layer does. A row that was read from the leaf is still there.
// A key that it lacked was looked up in the target too, and the leaf that covered it there changes if it stops doing so.
#pragma once

#include "base/page.h"

namespace wharf::tree {

// Moves the first leaves of `source`, for as long as they have no flagged row, and have every key that `target` has from
// their first to their last. Those rows of `target` are erased. It takes at most `leaves_max` from each tree, and never the
// last of `source`. Returns how many it has moved. It may erase such rows even if that is none.
uint32_t graft_leaves(PageEditor& pages, PageId source, PageId target, uint32_t leaves_max);

}  // namespace wharf::tree
