// Touching a mapped page that has been cut off, or that the disk cannot read, raises SIGBUS. Inside a guarded range,
// private zeros replace that page, which then fails its checksum like any other damage. Every other SIGBUS goes to
// the handler that was there before.
#pragma once

#include <cstddef>

#include "platform/file.h"

namespace wharf::platform {

void guard_range(void* begin, size_t size, Access access = Access::read);
void unguard_range(const void* begin);  // does nothing if it is not guarded
bool has_failed(const void* begin);     // whether zeros have replaced any of that guarded range
bool is_guard_in_place();  // whether SIGBUS comes to the guard, and not to a handler that the program has set since

}  // namespace wharf::platform
