#include "lmdb/allocator_probe.h"

#include <unistd.h>

#include <csetjmp>
#include <csignal>
#include <cstdlib>
#include <ctime>

#include "common/environment.h"

namespace wharf::lmdb {
namespace {

constexpr size_t uncached_bytes = 40'000;  // so that it takes the allocator's lock

sigjmp_buf timed_out;

bool allocates_in_time(timer_t timer) {
  if (sigsetjmp(timed_out, 1) != 0) return false;
  constexpr itimerspec patience{.it_value = {.tv_sec = 1}};
  timer_settime(timer, 0, &patience, nullptr);
  void* volatile memory = std::malloc(uncached_bytes);
  std::free(memory);
  constexpr itimerspec never{};
  timer_settime(timer, 0, &never, nullptr);
  return true;
}

}  // namespace

// A handler runs with its signal blocked. A sandbox that forbids sockets may kill for a timer too.
bool can_allocate() {
  sigset_t blocked{};
  pthread_sigmask(SIG_BLOCK, nullptr, &blocked);
  if (sigisemptyset(&blocked) != 0 || !sandbox_allows_sockets()) return true;
  const int borrowed = SIGSTKFLT;  // which the kernel never sends
  sigevent event{.sigev_signo = borrowed, .sigev_notify = SIGEV_THREAD_ID};
  event._sigev_un._tid = gettid();
  timer_t timer{};
  if (timer_create(CLOCK_MONOTONIC, &event, &timer) != 0) return true;
  struct sigaction jump {
  }, before{};
  jump.sa_handler = [](int /*signal*/) { siglongjmp(timed_out, 1); };
  sigaction(borrowed, &jump, &before);
  sigset_t meanwhile = blocked;
  sigdelset(&meanwhile, borrowed);
  pthread_sigmask(SIG_SETMASK, &meanwhile, nullptr);
  const bool is_free = allocates_in_time(timer);
  timer_delete(timer);
  pthread_sigmask(SIG_SETMASK, &blocked, nullptr);
  sigaction(borrowed, &before, nullptr);
  return is_free;
}

}  // namespace wharf::lmdb
