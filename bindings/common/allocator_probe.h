// Finds out whether a signal handler that calls exit has interrupted malloc, or has too little stack.
#pragma once

namespace wharf {

// For a thread that is exiting. It waits up to a second for a bare thread that tries in its place.
// False if none can be started.
bool can_allocate();

// Whether this is a handler on an alternate stack that a close could overrun.
bool is_short_of_stack();

}  // namespace wharf
