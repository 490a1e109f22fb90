// Which cores a thread runs on: see bind_to_core.
#pragma once

namespace wharf::platform {

// Only a thread that has called this is ever bound, so the application's are left alone.
void allow_binding();

// Those of the calling thread, but for our own binding.
int count_allowed_cores();

// A filter may kill for a system call that it does not expect, so those that only save time are left out under one.
bool has_call_filter();

}  // namespace wharf::platform
