#include <fcntl.h>
#include <sched.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>
#include <sstream>
#include <string>

#include "platform/linux/uncancellable.h"
#include "platform/process.h"

namespace wharf::platform {
namespace {

constexpr int cores_min = 4;

std::string text_of(const std::string& path) {
  std::string text(4096, '\0');
  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  const ssize_t size = descriptor < 0 ? 0 : read(descriptor, text.data(), text.size());
  if (descriptor >= 0) close(descriptor);
  text.resize(size < 0 ? 0 : size);
  return text;
}

// Version 2 says "QUOTA PERIOD" in one file, and version 1 has a file for each. No limit is "max" or -1.
bool is_limited(const std::string& folder, bool version_2) {
  std::istringstream numbers(version_2 ? text_of(folder + "/cpu.max")
                                       : text_of(folder + "/cpu.cfs_quota_us") +
                                             text_of(folder + "/cpu.cfs_period_us"));
  int64_t quota = 0;
  int64_t period = 0;
  return numbers >> quota >> period && quota > 0 && quota < cores_min * period;
}

// Each line is "NUMBER:CONTROLLERS:GROUP". A limit on any group above counts too, and a container may see its
// own at the top.
bool has_cpu_limit() {
  std::istringstream lines(text_of("/proc/self/cgroup"));
  for (std::string number, controllers, group; std::getline(lines, number, ':') &&
                                               std::getline(lines, controllers, ':') &&
                                               std::getline(lines, group);) {
    const bool version_2 = controllers.empty();
    if (!version_2 && ("," + controllers + ",").find(",cpu,") == std::string::npos) continue;
    const std::string top = version_2 ? "/sys/fs/cgroup" : "/sys/fs/cgroup/cpu";
    for (size_t end = group == "/" ? 0 : group.size();; end = group.rfind('/', end - 1)) {
      if (is_limited(top + group.substr(0, end), version_2)) return true;
      if (end == 0 || end == std::string::npos) break;
    }
  }
  return false;
}

bool has_few_cores() {
  cpu_set_t cores;  // the call fails on a machine with more than this holds
  return sched_getaffinity(0, sizeof cores, &cores) == 0 && CPU_COUNT(&cores) < cores_min;
}

}  // namespace

bool has_spare_cores() noexcept {
  static std::atomic<Nanos> ask_at = 0;
  static std::atomic<bool> spare = false;
  const Nanos time = now();
  if (Nanos due = ask_at.load(); time >= due && ask_at.compare_exchange_strong(due, time + 2 * second)) {
    const Uncancellable uncancellable;
    try {
      spare = !has_few_cores() && !has_cpu_limit();
    } catch (const std::bad_alloc&) {
      spare = false;
    }
  }
  return spare;
}

}  // namespace wharf::platform
