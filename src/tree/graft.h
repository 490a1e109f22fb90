// Moving whole leaves from one tree to another by changing only branches, so that their rows are not written again.
//
// Most grafted leaves do not change, although they come to cover other keys (compare cursor.h). That is sound only for
// a source that lies over the target and gains no keys, as a layer does. A row that was read from the leaf is still there.
// A key that it lacked was looked up in the target too, and the leaf that covered it there changes if it stops doing so.
//
// A watcher also looks back: it takes a key for unchanged if the leaves that cover it now are old. So a graft changes its last
// leaf, which covers the target's keys after it, and the leaf that is then the source's first, which covers all before.
#pragma once

#include "base/page.h"

namespace wharf::tree {

// Moves the first leaves of `source`, for as long as they have no flagged row, and have every key that `target` has from
// their first to their last. Those rows of `target` are erased. It takes at most `leaves_max` from each tree, and never the
// last of `source`. Returns how many it has moved. It may erase such rows even if that is none.
uint32_t graft_leaves(PageEditor& pages, PageId source, PageId target, uint32_t leaves_max);

}  // namespace wharf::tree
