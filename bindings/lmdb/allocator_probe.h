// Finds out whether a signal handler that calls exit has interrupted malloc.
#pragma once

namespace wharf::lmdb {

// For a thread that is exiting. It waits up to a second for a bare thread that tries in its place.
// False if none can be started.
bool can_allocate();

}  // namespace wharf::lmdb
