#pragma once

#include "store/root.h"

namespace wharf {

// Throws Errc::corrupt unless both copies of each metadata block are sound, and each block has exactly one owner.
// Whoever reads a page checks the seals of its parts.
//
// A root's blocks may be reused once there is a newer one, so only damage to the newest is real. It then goes
// on with that root, and reads only the leaves that differ, so it ends even beside checkpoints.
void audit_blocks(const platform::File& file, const Grid& grid, const std::function<RootRef()>& newest_root);
// The same, but one sound copy of each metadata block will do.
void audit_owners(const platform::File& file, const Grid& grid, const std::function<RootRef()>& newest_root);

}  // namespace wharf
