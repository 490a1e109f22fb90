#include "harness/syncs.h"

#include <sys/syscall.h>
#include <unistd.h>

#include "harness/clock.h"

namespace bench {
namespace {

uint64_t sync_ns_min = 0;
std::function<void(int, uint64_t, uint64_t)> sync_observer;

int sync_with(long system_call, int file) {
  const uint64_t begin_ns = now_ns();
  if (syscall(system_call, file) != 0) return -1;
  if (sync_ns_min != 0) sleep_until(begin_ns + sync_ns_min);
  if (sync_observer) sync_observer(file, begin_ns, now_ns());
  return 0;
}

}  // namespace

void slow_syncs_to(uint64_t duration_ns) {
  sync_ns_min = duration_ns;
}

void observe_syncs(std::function<void(int, uint64_t, uint64_t)> observer) {
  sync_observer = std::move(observer);
}

}  // namespace bench

extern "C" int fdatasync(int file) {
  return bench::sync_with(SYS_fdatasync, file);
}

extern "C" int fsync(int file) {
  return bench::sync_with(SYS_fsync, file);
}
