#include "platform/linux/apart.h"

#include <sched.h>

#include <memory>

#include "platform/linux/signals_blocked.h"
#include "platform/linux/system_error.h"

// The C library's clone, by the name that the sanitizers do not wrap. They would take the call for a fork.
// NOLINTNEXTLINE(bugprone-reserved-identifier)
extern "C" int __clone(int (*run)(void*), void* stack, int flags, void* argument, ...);

namespace wharf::platform {

void run_apart(int (*work)(void*), void* argument, const Path& path) {
  constexpr size_t stack_bytes = 64 << 10;
  const auto stack = std::make_unique_for_overwrite<char[]>(stack_bytes);
  const SignalsBlocked blocked;
  if (__clone(work, stack.get() + stack_bytes,
              CLONE_VM | CLONE_FS | CLONE_SIGHAND | CLONE_THREAD | CLONE_SYSVSEM | CLONE_VFORK, argument) < 0)
    fail_with(errno, path, "start a thread to open it");
}

}  // namespace wharf::platform
