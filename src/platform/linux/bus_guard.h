// Touching a mapped page that has been cut off, that the disk cannot read, or that it has no room for, raises
// SIGBUS. Inside a guarded range the access is repeated on zeros instead. In a read-only range they replace
// that page, which then fails its checksum like any other damage. A writable range is replaced whole, so that
// no later store reaches other processes without the one that failed. Every other SIGBUS goes to the handler
// that was there before.
#pragma once

#include <cstddef>

#include "platform/file.h"

namespace wharf::platform {

void guard_range(void* begin, size_t size, Access access = Access::read);
void unguard_range(const void* begin);  // does nothing if it is not guarded
bool was_replaced(const void* begin);   // whole

}  // namespace wharf::platform
