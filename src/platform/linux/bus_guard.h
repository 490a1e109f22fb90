// Touching a mapped page that has been cut off, or that the disk cannot read, raises SIGBUS. Inside a guarded range, which
// is read-only, zeros replace that page, which then fails its checksum like any other damage. Every other SIGBUS goes to
// the handler that was there before.
#pragma once

#include <cstddef>

namespace wharf::platform {

void guard_range(void* begin, size_t size);
void unguard_range(const void* begin);  // does nothing if it is not guarded

}  // namespace wharf::platform
