// How much of the main file must be allocated, for all who keep or use that room. checkpoint/room.h explains the rule.
#pragma once

#include "base/grid.h"
#include "files/file_set.h"
#include "shared/region.h"

namespace wharf {

inline constexpr uint32_t paused_writers = 3;  // each may hold an extent of the reserve

// Nothing may grow until the reserve is whole again.
enum class Reserve { less_what_is_lent, whole };

uint32_t groups_below(const Grid& grid, PageId page_limit);
PageId pages_covered(const RoomState& room);
// How many groups a tight step may rewrite, in a file that has so many.
uint32_t tight_groups(const Grid& grid, uint32_t groups);

// The blocks that the file needs: those below `end`, an image for each group that lacks a full one, and the reserve.
uint64_t blocks_needed(const Grid& grid, uint32_t full_images, uint64_t end, uint32_t groups,
                       PageId page_limit, uint64_t lent = 0);
uint64_t blocks_needed(const Region& region, Reserve reserve = Reserve::less_what_is_lent);

// Makes what has been allocated count.
void sync_allocation(const Region& region, const FileSet& files);

// False if it was no higher.
template <class Word>
bool lower(Atomic<Word>& word, Word value) {
  for (Word seen; (seen = word.load()) > value;) {
    if (word.compare_exchange(seen, value)) return true;
  }
  return false;
}

}  // namespace wharf
