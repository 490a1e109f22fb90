#pragma once

#include "files/location.h"
#include "wharf/operations.h"

namespace wharf::ops {

// Compacts a closed database whose disk has no room for side files (txn/shedding.h). Nobody can open it meanwhile.
// Errc::busy if somebody has it open.
CompactReport compact_in_memory(Location location, Options open_options, const CompactOptions& options);

}  // namespace wharf::ops
