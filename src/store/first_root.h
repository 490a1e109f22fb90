#pragma once

#include "store/root.h"

namespace wharf {

inline constexpr uint32_t new_file_blocks = 5;  // the header, a page, its map, and the root twice

// Writes all of a new database but its header. It does not sync.
RootRef write_first_root(const platform::File& file, const Grid& grid, uint64_t database_id);

}  // namespace wharf
