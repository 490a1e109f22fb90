// Reading around the blocks that a disk cannot read.
#pragma once

#include <vector>

#include "platform/file.h"

namespace wharf {

inline constexpr uint32_t cache_page_bytes = 4096;  // the least that the system reads, and so can fail to

using BadBlocks = std::vector<platform::ByteRange>;  // in the order of the file

// False, and all zeros, if the read fails. What lies past the end of the file is zeros too.
bool try_read(const platform::File& file, uint64_t offset, MutableBytes into);

// Reads past the page cache, block by block. What cannot be read is zeros, and is returned.
BadBlocks read_by_blocks(const platform::File& file, uint64_t offset, MutableBytes into);

// The first, and if that fails the second.
BadBlocks read_around_bad_blocks(const platform::File& file, uint64_t offset, MutableBytes into);

// File::write. To write part of a block the system must first read it, so if that fails this writes the whole block, with
// zeros for what cannot be read. That mends it.
void write_over_bad_blocks(const platform::File& file, uint64_t offset, ByteSpan bytes);

}  // namespace wharf
