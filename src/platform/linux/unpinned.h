// After mlockall(MCL_FUTURE), the kernel reads all of each new mapping into memory and keeps it there. Ours are as
// long as a file, or far longer, and hold nothing that is not in that file. These two are safe in a signal handler.
#pragma once

#include <cstddef>
#include <cstdint>

namespace wharf::platform {

bool pins_new_mappings();

// Like mmap from offset 0, in place of whatever is at `at` unless that is null. Not for shared anonymous memory.
void* map_unpinned(void* at, size_t size, int protection, int flags, int descriptor, uint64_t offset = 0);

}  // namespace wharf::platform
