#pragma once

#include "store/root.h"

namespace wharf {

using WriteAt = std::function<void(uint64_t offset, ByteSpan bytes)>;

// Writes the map and the root of a new file, whose images fill the blocks from 1 to `header.end`. `lines`
// start at group 0. It does not sync.
RootRef write_first_root(const platform::File& file, const WriteAt& write, const Grid& grid,
                         const RootHeader& header, std::span<const Line> lines);

// Writes all of an empty database but its header.
RootRef write_first_root(const platform::File& file, const Grid& grid, uint64_t database_id);

}  // namespace wharf
