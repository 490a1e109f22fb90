#include "platform/linux/apart.h"

#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <memory>

#include "platform/linux/description.h"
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

// The child leaves no core, and since its end sends no signal, the program's own waits do not see it. It shares the descriptors,
// and so keeps none open, unless it outlives this thread.
bool succeeds_in_child(const std::function<bool()>& work) {
  const SignalsBlocked blocked;
  const auto child = static_cast<pid_t>(syscall(SYS_clone, CLONE_FILES, 0L, 0L, 0L, 0L));
  if (child == 0) {
    const uint64_t every_signal = UINT64_MAX;
    syscall(SYS_rt_sigprocmask, SIG_SETMASK, &every_signal, nullptr, sizeof every_signal);
    syscall(SYS_prctl, PR_SET_DUMPABLE, 0L, 0L, 0L, 0L);
    syscall(SYS_prctl, PR_SET_PDEATHSIG, long{SIGKILL}, 0L, 0L, 0L);
    syscall(SYS_exit_group, work() ? 0 : 1);
  }
  int status = 0;
  return child > 0 && uninterrupted([&] { return waitpid(child, &status, __WALL); }) == child && status == 0;
}

}  // namespace wharf::platform
