// The erase of a long range, or a drop behind other work, must build a few pages before it frees any. So on a full disk
// the last free pages are for those: another commit gets them only if the file has room for one more group.
#pragma once

#include "checkpoint/room.h"
#include "commit/draft.h"

namespace wharf {

// Whether the draft leaves too few pages that have room, and fewer than it found.
bool takes_last_pages(const Region& region, Draft& draft, const HasGroupOf& has_group_of);

}  // namespace wharf
