#pragma once

#include <ctime>

#include "platform/process.h"

namespace wharf::platform {

// The kernel's own time, by which it ends waits. A preloaded library may shift or stop what clock_gettime says.
Nanos read_clock(clockid_t clock);

}  // namespace wharf::platform
