#include "platform/faults.h"

#include <csignal>
#include <cstdint>
#include <exception>
#include <utility>

#include "platform/process.h"

namespace wharf::platform {
namespace {

thread_local bool is_unblocked = false;
thread_local uint32_t own_code_depth = 0;

// The thread that loads the library gets its storage and its state for exceptions now, so that even its first call can fail.
[[maybe_unused]] const volatile int readied_by_loading = (is_unblocked = false, std::uncaught_exceptions());

}  // namespace

// In a library that `dlopen` loaded, a thread's state for exceptions is allocated at its first use, and the C library ends
// the process if that fails. So the first use must not be to throw std::bad_alloc.
void expect_faults() {
  [[maybe_unused]] static thread_local const volatile int first_use = [] {
    watch_for_thread_end();
    return std::uncaught_exceptions();
  }();
  if (own_code_depth == 0) is_unblocked = false;
}

OwnCodeOnly::OwnCodeOnly() {
  expect_faults();
  ++own_code_depth;
}

OwnCodeOnly::~OwnCodeOnly() {
  --own_code_depth;
}

void before_mapped_read() {
  if (std::exchange(is_unblocked, true)) return;
  sigset_t bus_error;
  sigemptyset(&bus_error);
  sigaddset(&bus_error, SIGBUS);
  pthread_sigmask(SIG_UNBLOCK, &bus_error, nullptr);
}

}  // namespace wharf::platform
