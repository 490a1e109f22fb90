// A mapping of the main file or the log raises SIGBUS at a bad sector, and a handler then supplies zeros. But the kernel
// kills a thread that faults with SIGBUS blocked, and only a system call can tell whether the program has blocked it. These
// two make that call only when a mapping is about to be read, so that a cached read makes none.
#pragma once

namespace wharf::platform {

// Call it whenever the program's own code may have run on this thread. It also readies the thread to throw with no memory.
void expect_faults();
void before_mapped_read();  // unblocks SIGBUS, unless it has done so since

// While this lives, none of the program's code may run on the thread, so that one system call serves all its reads.
class OwnCodeOnly {
 public:
  OwnCodeOnly();
  OwnCodeOnly(const OwnCodeOnly&) = delete;
  OwnCodeOnly& operator=(const OwnCodeOnly&) = delete;
  ~OwnCodeOnly();
};

}  // namespace wharf::platform
