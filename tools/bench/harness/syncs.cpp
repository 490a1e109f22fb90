#include "harness/syncs.h"

#include <dlfcn.h>
#include <unistd.h>

#include "harness/clock.h"

namespace bench {
namespace {

uint64_t sync_ns_min = 0;
std::function<void(int, uint64_t, uint64_t)> sync_observer;

// The definition that ours hides: the C library's, or that of a preloaded one which imitates another disk.
auto hidden(const char* name) {
  return reinterpret_cast<int (*)(int)>(dlsym(RTLD_NEXT, name));
}
const auto hidden_fdatasync = hidden("fdatasync");
const auto hidden_fsync = hidden("fsync");

int sync_with(int (*sync)(int), int file) {
  const uint64_t begin_ns = now_ns();
  if (sync(file) != 0) return -1;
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
  return bench::sync_with(bench::hidden_fdatasync, file);
}

extern "C" int fsync(int file) {
  return bench::sync_with(bench::hidden_fsync, file);
}
