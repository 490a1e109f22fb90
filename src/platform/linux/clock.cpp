#include "platform/linux/clock.h"

#include <dlfcn.h>

#pragma weak dlvsym  // before glibc 2.34 it is in a library of its own

namespace wharf::platform {
namespace {

[[maybe_unused]] const Nanos set_up_before_any_fork = read_clock(CLOCK_MONOTONIC);

// Only the C library's definition has this version. A static program has none, and nothing preloaded.
auto* true_clock_gettime() {
  void* own = dlvsym != nullptr ? dlvsym(RTLD_DEFAULT, "clock_gettime", "GLIBC_2.17") : nullptr;
  return own != nullptr ? reinterpret_cast<decltype(&clock_gettime)>(own) : &clock_gettime;
}

}  // namespace

Nanos read_clock(clockid_t clock) {
  static auto* const get_time = true_clock_gettime();
  timespec time{};
  get_time(clock, &time);
  return time.tv_sec * second + time.tv_nsec;
}

}  // namespace wharf::platform
