#include "lmdb/interrupted_malloc.h"

#include <malloc.h>
#include <sched.h>
#include <unwind.h>

#include <array>
#include <atomic>
#include <csignal>
#include <thread>

// The C library's clone, by the name that the sanitizers do not wrap. They would take the new thread for a forked child.
extern "C" int bare_clone(int (*run)(void*), void* stack, int flags, void* argument, ...) __asm__("__clone");

namespace wharf::lmdb {
namespace {

bool is_in_signal_handler() {
  int is_signals = 0;
  _Unwind_Backtrace(
      [](_Unwind_Context* frame, void* found) {
        _Unwind_GetIPInfo(frame, static_cast<int*>(found));
        return *static_cast<int*>(found) != 0 ? _URC_END_OF_STACK : _URC_NO_REASON;
      },
      &is_signals);
  return is_signals != 0;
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
  if (has_own_allocator || !is_in_signal_handler()) return false;
  alignas(16) static std::array<char, 64 << 10> stack;
  sigset_t every, before;
  sigfillset(&every);
  pthread_sigmask(SIG_SETMASK, &every, &before);
  const int thread =
      bare_clone(take_each_lock, stack.data() + stack.size(),
                 CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD | CLONE_SYSVSEM, nullptr);
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  if (thread < 0) return false;
  for (int naps = 0; naps < 1000 && !has_had_every_lock; ++naps)
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  return !has_had_every_lock;
}

}  // namespace wharf::lmdb
