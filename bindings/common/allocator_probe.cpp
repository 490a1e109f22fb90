#include "common/allocator_probe.h"

#include <linux/futex.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <cstdlib>
#include <ctime>

// The C library's clone, by the name that the sanitizers do not wrap. They would take the call for a fork.
// NOLINTNEXTLINE(bugprone-reserved-identifier)
extern "C" int __clone(int (*run)(void*), void* stack, int flags, void* argument, ...);

namespace wharf {
namespace {

constexpr size_t uncached_bytes = 40'000;            // so that it takes the allocator's lock
constexpr ptrdiff_t closing_stack_bytes = 32 << 10;  // a small close takes about a quarter
// Those of pthread_create, since a filter may allow no others.
constexpr int thread_flags = CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD |
                             CLONE_SYSVSEM | CLONE_SETTLS | CLONE_PARENT_SETTID | CLONE_CHILD_CLEARTID;

// A prober that is stuck keeps these until the process ends.
alignas(16) std::array<char, 256 << 10> probers_stack;
std::atomic<pid_t> prober;  // the kernel clears it as that thread ends

// A handler runs with its signal blocked. It may have reset the action since, which leaves flags.
bool may_be_in_handler(const sigset_t& blocked) {
  for (int signal = 1; signal < NSIG; ++signal) {
    struct sigaction action {};
    if (sigismember(&blocked, signal) == 1 && sigaction(signal, nullptr, &action) == 0 &&
        (action.sa_handler != SIG_DFL || action.sa_flags != 0))
      return true;
  }
  return false;
}

int allocate(void* /*argument*/) {
  void* volatile memory = std::malloc(uncached_bytes);
  std::free(memory);
  return 0;
}

// The prober borrows this thread's own storage, and so its arena and the sanitizers' state. pthread_create would
// allocate. The wait is in parts, so that a pause of the process uses up only one.
__attribute__((no_sanitize("thread"))) bool allocates_in_time() {
  const pid_t id = __clone(allocate, probers_stack.end(), thread_flags, nullptr, &prober,
                           __builtin_thread_pointer(), &prober);
  if (id < 0) return false;
  constexpr timespec part{.tv_nsec = 10'000'000};
  // Once the word has changed, the call returns at once.
  for (int parts = 0; parts < 100; ++parts) syscall(SYS_futex, &prober, FUTEX_WAIT, id, &part);
  return prober == 0;
}

}  // namespace

// Only a handler asks for its stack, since a filter may not allow that call.
bool is_short_of_stack() {
  sigset_t blocked{};
  pthread_sigmask(SIG_SETMASK, nullptr, &blocked);
  stack_t stack{};
  return may_be_in_handler(blocked) && sigaltstack(nullptr, &stack) == 0 &&
         (stack.ss_flags & SS_ONSTACK) != 0 &&
         static_cast<char*>(__builtin_frame_address(0)) - static_cast<char*>(stack.ss_sp) <
             closing_stack_bytes;
}

bool can_allocate() {
  sigset_t all{}, before{};
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  const bool is_free = !may_be_in_handler(before) || allocates_in_time();
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  return is_free;
}

}  // namespace wharf
