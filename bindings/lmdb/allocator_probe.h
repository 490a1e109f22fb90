// Finds out whether a signal handler that calls exit has interrupted malloc.
#pragma once

namespace wharf::lmdb {

// For a thread that is exiting. It waits up to a second, with a timer and a signal that it borrows.
bool can_allocate();

}  // namespace wharf::lmdb
