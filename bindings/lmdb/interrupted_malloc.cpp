#include "lmdb/interrupted_malloc.h"

#include <malloc.h>
#include <sched.h>
#include <unwind.h>

#include <array>
#include <atomic>
#include <csignal>
#include <thread>
#include <utility>

// The C library's clone, by the name that the sanitizers do not wrap. They would take the new thread for a forked child.
extern "C" int bare_clone(int (*run)(void*), void* stack, int flags, void* argument, ...) __asm__("__clone");

namespace wharf::lmdb {
namespace {

constexpr time_t seconds_of_walking_max = 30;  // a damaged heap may have a loop

// The unwinder reads the code that a signal interrupted, and after a wild jump there is none. So a handler of SIGSEGV is known
// by its mask, or by where it returns to.
bool may_be_in_signal_handler() {
  sigset_t blocked;
  pthread_sigmask(SIG_BLOCK, nullptr, &blocked);
  if (sigismember(&blocked, SIGSEGV) == 1) return true;
  struct Search {
    struct sigaction on_fault {};
    bool is_found = false;
  } search;
  sigaction(SIGSEGV, nullptr, &search.on_fault);
  _Unwind_Backtrace(
      [](_Unwind_Context* frame, void* state) {
        auto& [on_fault, is_found] = *static_cast<Search*>(state);
        int was_interrupted = 0;
        const uintptr_t place = _Unwind_GetIPInfo(frame, &was_interrupted);
        is_found = was_interrupted != 0 ||
                   (place != 0 && place == reinterpret_cast<uintptr_t>(on_fault.sa_restorer));
        return is_found ? _URC_END_OF_STACK : _URC_NO_REASON;
      },
      &search);
  return search.is_found;
}

// That is the kernel's name for the thread's clock. pthread_getcpuclockid knows no bare thread.
std::pair<time_t, long> time_used_by(int thread) {
  timespec time{};
  clock_gettime(~thread * 8 + 6, &time);
  return {time.tv_sec, time.tv_nsec};
}

std::atomic<bool> has_had_every_lock;

int take_each_lock(void* /*argument*/) {
#if __GLIBC_PREREQ(2, 33)
  mallinfo2();
#else
  mallinfo();
#endif
  has_had_every_lock = true;
  return 0;
}

}  // namespace

// A bare thread tries the allocator's locks, since pthread_create would allocate. If it is stuck, it ends with the process.
bool has_interrupted_malloc() {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  constexpr bool has_own_allocator = true;
#else
  constexpr bool has_own_allocator = false;
#endif
  if (has_own_allocator || !may_be_in_signal_handler()) return false;
  alignas(16) static std::array<char, 64 << 10> stack;
  sigset_t every, before;
  sigfillset(&every);
  pthread_sigmask(SIG_SETMASK, &every, &before);
  const int thread =
      bare_clone(take_each_lock, stack.data() + stack.size(),
                 CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD | CLONE_SYSVSEM, nullptr);
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  if (thread < 0) return false;
  // It walks every free chunk, which can take seconds, so only naps in which it has not run count.
  std::pair<time_t, long> used;
  for (int naps = 0; naps < 1000 && !has_had_every_lock;) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
    if (const auto earlier = std::exchange(used, time_used_by(thread));
        used == earlier || used.first >= seconds_of_walking_max)
      ++naps;
  }
  return !has_had_every_lock;
}

}  // namespace wharf::lmdb
