#include "platform/linux/bus_guard.h"

#include <pthread.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <csignal>
#include <cstdint>

#include "platform/linux/unpinned.h"
#include "platform/process.h"

namespace wharf::platform {
namespace {

// Each is a mapping of its own and splits another, and a process may have only so many.
constexpr uint32_t replaced_pages_max = 128;

// A list that only grows, so that the handler can walk it at any moment.
struct Range {
  std::atomic<bool> taken = true;
  std::atomic<char*> begin = nullptr;  // set last, and cleared first
  std::atomic<size_t> size = 0;
  std::atomic<int> protection = PROT_READ;
  std::atomic<uint32_t> replaced_pages = 0;  // one by one
  std::atomic<uint64_t> mapped_in = 0;       // a child does not inherit the mappings
  Range* next = nullptr;
};

std::atomic<Range*> ranges;
struct sigaction earlier_action;
uintptr_t system_page_bytes;

Range* range_around(const void* address) {
  for (Range* range = ranges; range != nullptr; range = range->next) {
    const char* begin = range->begin;
    const bool inside =
        reinterpret_cast<uintptr_t>(address) - reinterpret_cast<uintptr_t>(begin) < range->size;
    // Another thread may have given the entry to another mapping meanwhile.
    if (begin != nullptr && inside && range->mapped_in == fork_count() && range->begin == begin) return range;
  }
  return nullptr;
}

// It asks the kernel directly. An allocator's or a sanitizer's own mmap() may be unsafe in a signal handler,
// or take this for a store that races with other threads.
bool map_zeros(char* begin, size_t size, int protection) {
  const int saved_errno = errno;
  constexpr int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;
  const bool mapped = pins_new_mappings()
                          ? map_unpinned(begin, size, protection, flags, -1) != MAP_FAILED
                          : syscall(SYS_mmap, begin, size, protection, flags | MAP_FIXED, -1, 0L) != -1;
  errno = saved_errno;
  return mapped;
}

bool replace_with_zeros(char* address) {
  Range* range = range_around(address);
  if (range == nullptr) return false;
  if (range->replaced_pages++ < replaced_pages_max &&
      map_zeros(address - reinterpret_cast<uintptr_t>(address) % system_page_bytes, system_page_bytes,
                range->protection))
    return true;
  return map_zeros(range->begin, range->size, range->protection);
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

Range& take_range() {
  for (Range* range = ranges; range != nullptr; range = range->next) {
    if (!range->taken.exchange(true)) return *range;
  }
  auto* range = new Range{.next = ranges};
  while (!ranges.compare_exchange_weak(range->next, range)) {
  }
  return *range;
}

void install() {
  system_page_bytes = sysconf(_SC_PAGESIZE);
  sigaction(SIGBUS, nullptr, &earlier_action);
  struct sigaction action {};
  action.sa_sigaction = on_bus_error;
  action.sa_mask = earlier_action.sa_mask;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK | SA_RESTART | (earlier_action.sa_flags & SA_NODEFER);
  sigaction(SIGBUS, &action, nullptr);
}

}  // namespace

void guard_range(void* begin, size_t size, Access access) {
  static pthread_once_t installed = PTHREAD_ONCE_INIT;
  pthread_once(&installed, install);
  Range& range = take_range();
  range.size = size;
  range.protection = access == Access::read ? PROT_READ : PROT_READ | PROT_WRITE;
  range.replaced_pages = 0;
  range.mapped_in = fork_count();
  range.begin = static_cast<char*>(begin);
}

bool has_failed(const void* begin) {
  const Range* range = range_around(begin);
  return range == nullptr || range->replaced_pages != 0;
}

bool is_guard_in_place() {
  struct sigaction action {};
  return sigaction(SIGBUS, nullptr, &action) == 0 && action.sa_sigaction == on_bus_error;
}

void unguard_range(const void* begin) {
  Range* range = range_around(begin);
  if (range == nullptr) return;
  range->begin = nullptr;
  range->taken = false;
}

}  // namespace wharf::platform
