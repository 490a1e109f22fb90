// Which cores a thread runs on: see bind_to_core.
#pragma once

#include <sched.h>

#include <optional>

#include "platform/process.h"

namespace wharf::platform {

// Only a thread that has called this is ever bound, so the application's are left alone.
void allow_binding();

// Those of the calling thread, but for our own binding.
std::optional<cpu_set_t> allowed_cores();
int count_allowed_cores();

// Where to start a thread, if not on the caller's own cores. A real-time thread that never sleeps lets no other run
// there, so for one of those it is any others that the process began with.
std::optional<cpu_set_t> cores_away_from_real_time();

}  // namespace wharf::platform
