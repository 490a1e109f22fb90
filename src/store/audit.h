#pragma once

#include "store/root.h"

namespace wharf {

// Throws Errc::corrupt unless both copies of each sheet are sound, and each block has exactly one owner.
// Whoever reads a page checks the seals of its parts.
void audit_blocks(const platform::File& file, const Grid& grid, const RootRef& ref);

}  // namespace wharf
