#include "platform/linux/bus_guard.h"

#include <pthread.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <csignal>
#include <cstdint>

namespace wharf::platform {
namespace {

// A list that only grows, so that the handler can walk it at any moment.
struct Range {
  std::atomic<uintptr_t> begin;  // 0 if the entry is free
  std::atomic<size_t> size;
  Range* next;
};

std::atomic<Range*> ranges;
struct sigaction earlier_action;
uintptr_t page_bytes;

bool replace_with_zeros(char* address) {
  const auto number = reinterpret_cast<uintptr_t>(address);
  for (const Range* range = ranges; range != nullptr; range = range->next) {
    if (number - range->begin >= range->size) continue;
    const int saved_errno = errno;
    const void* zeros = mmap(address - number % page_bytes, page_bytes, PROT_READ,
                             MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
    errno = saved_errno;
    return zeros != MAP_FAILED;
  }
  return false;
}

// Does what the kernel would have done with the earlier action. A fault cannot be ignored.
void pass_on(int signal, siginfo_t* info, void* context, bool is_fault) {
  const struct sigaction action = earlier_action;
  if (action.sa_handler == SIG_IGN && !is_fault) return;
  if (action.sa_handler == SIG_DFL || action.sa_handler == SIG_IGN) {
    sigaction(signal, &action, nullptr);
    if (!is_fault) raise(signal);  // a fault happens again by itself
    return;
  }
  if ((action.sa_flags & SA_RESETHAND) != 0) earlier_action.sa_handler = SIG_DFL;
  if ((action.sa_flags & SA_SIGINFO) != 0) return action.sa_sigaction(signal, info, context);
  action.sa_handler(signal);
}

void on_bus_error(int signal, siginfo_t* info, void* context) {
  const bool is_fault = info->si_code > 0 && info->si_code != BUS_MCEERR_AO;
  if (!is_fault || !replace_with_zeros(static_cast<char*>(info->si_addr)))
    pass_on(signal, info, context, is_fault);
}

void release(Range& range) {
  range.size = 0;
  range.begin = 0;
}

void install() {
  page_bytes = sysconf(_SC_PAGESIZE);
  sigaction(SIGBUS, nullptr, &earlier_action);
  struct sigaction action {};
  action.sa_sigaction = on_bus_error;
  action.sa_mask = earlier_action.sa_mask;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK | SA_RESTART | (earlier_action.sa_flags & SA_NODEFER);
  sigaction(SIGBUS, &action, nullptr);
  pthread_atfork(nullptr, nullptr, [] {  // a child does not inherit the mappings
    for (Range* range = ranges; range != nullptr; range = range->next) release(*range);
  });
}

}  // namespace

void guard_range(const void* begin, size_t size) {
  static pthread_once_t installed = PTHREAD_ONCE_INIT;
  pthread_once(&installed, install);
  const auto number = reinterpret_cast<uintptr_t>(begin);
  for (Range* range = ranges; range != nullptr; range = range->next) {
    if (uintptr_t free = 0; range->begin.compare_exchange_strong(free, number)) {
      range->size = size;
      return;
    }
  }
  auto* range = new Range{number, size, ranges};
  while (!ranges.compare_exchange_weak(range->next, range)) {
  }
}

void unguard_range(const void* begin) {
  for (Range* range = ranges; range != nullptr; range = range->next) {
    if (range->begin == reinterpret_cast<uintptr_t>(begin)) return release(*range);
  }
}

}  // namespace wharf::platform
