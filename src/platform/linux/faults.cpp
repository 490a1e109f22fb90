#include "platform/faults.h"

#include <csignal>
#include <utility>

namespace wharf::platform {
namespace {

thread_local bool is_unblocked = false;

}  // namespace

void expect_faults() {
  is_unblocked = false;
}

void before_mapped_read() {
  if (std::exchange(is_unblocked, true)) return;
  sigset_t bus_error;
  sigemptyset(&bus_error);
  sigaddset(&bus_error, SIGBUS);
  pthread_sigmask(SIG_UNBLOCK, &bus_error, nullptr);
}

}  // namespace wharf::platform
