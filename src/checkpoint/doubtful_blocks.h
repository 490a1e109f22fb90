// Blocks that a compaction has set out to give back are *doubtful*: its call may come at any time, and it may die just
// after. They count as no room, and no step takes them, until that is over and they have been allocated again.
#pragma once

#include "base/extent.h"
#include "files/file_set.h"
#include "shared/region.h"

namespace wharf {

Extent doubtful_blocks(const Region& region);
bool is_truncate(Extent blocks);  // they reach to the file's end

// For a compaction that has announced these blocks, and is about to give them back. False if it must not, since they
// have come to be needed, or another is at the same. Either way it then withdraws, and calls restore_reserve.
[[nodiscard]] bool try_give_up(const Region& region, Extent blocks);
// Ends the doubt, unless its blocks are still announced, or are needed and cannot be allocated. Returns what is left.
Extent settle_doubt(const Region& region, const FileSet& files);
// Whether a live compaction has announced a truncate.
bool is_being_shortened(const Region& region);

}  // namespace wharf
