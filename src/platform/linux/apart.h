// Work that must open and close a file on which the program may have fcntl locks, or that no child may inherit.
#pragma once

#include "platform/path.h"

// For a function that run_apart calls. It must make bare system calls, since whatever wraps the C library would take its
// descriptors for the process's.
#define WHARF_RUNS_APART __attribute__((no_sanitize("address", "thread", "undefined")))

namespace wharf::platform {

// Calls `work` on a thread that has a copy of the table of descriptors, and borrows the caller's thread-local storage.
// The caller sleeps until that has ended. It throws, naming `path`, if no thread can be started.
//
// Locks of fcntl belong to a table, so that thread drops none of the program's. Containers allow this, though they
// refuse unshare.
void run_apart(int (*work)(void*), void* argument, const Path& path);

}  // namespace wharf::platform
