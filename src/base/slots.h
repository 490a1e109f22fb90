// How many slots the shared memory has, and who may take them (shared/region.h).
#pragma once

#include "wharf/limits.h"

namespace wharf {

// Each use may take the slots below this index. So one process that has too many snapshots stops no work that others have begun, and
// no number of those can stop checkpoints.
enum class SlotUse : uint32_t {
  counted = limits::slots_max,  // by a handle, a snapshot or a transaction
  helping = counted + 1024,     // by one of those for a moment, or by a handle's thread
  upkeep = helping + 1024,      // of the log and the files
};

inline constexpr auto slots_in_all = static_cast<uint32_t>(SlotUse::upkeep);

}  // namespace wharf
