// Work that must open and close a file on which the program may have fcntl locks, or that no child may inherit, or for which a
// filter of system calls may end the process.
#pragma once

#include <functional>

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

// Calls `work` in a child process, which has the same filter and so is ended where this one would be. False then, or if there
// can be no child. `work` may only make bare system calls, and has none of Wharf's mappings.
bool succeeds_in_child(const std::function<bool()>& work);

}  // namespace wharf::platform
