#include "platform/linux/limits.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstdlib>
#include <memory>
#include <sstream>

#include "base/fail.h"
#include "platform/file.h"
#include "platform/linux/affinity.h"
#include "platform/linux/uncancellable.h"

namespace wharf::platform {
namespace {

constexpr int64_t request_bytes_min = 4096;
constexpr uint64_t busy_calls = 500;
constexpr Nanos stops_remembered_for = 300 * second;
constexpr Nanos seldom_slack = 30 * second;

std::string text_of(const std::string& path, size_t bytes_max = 4096) {
  std::string text(bytes_max, '\0');
  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  const ssize_t size = descriptor < 0 ? 0 : read(descriptor, text.data(), text.size());
  if (descriptor >= 0) close(descriptor);
  text.resize(size < 0 ? 0 : size);
  return text;
}

struct CpuLimit {
  int64_t quota_us = 0;
  int64_t period_us = 1;
  std::string folder{};

  double cores() const { return static_cast<double>(quota_us) / static_cast<double>(period_us); }
};

// Version 2 says "QUOTA PERIOD" in one file, and version 1 has a file for each. No limit is "max" or -1.
std::optional<CpuLimit> limit_in(const std::string& folder, bool version_2) {
  std::istringstream numbers(version_2 ? text_of(folder + "/cpu.max")
                                       : text_of(folder + "/cpu.cfs_quota_us") +
                                             text_of(folder + "/cpu.cfs_period_us"));
  CpuLimit limit{.folder = folder};
  if (numbers >> limit.quota_us >> limit.period_us && limit.quota_us > 0 && limit.period_us > 0) return limit;
  return std::nullopt;
}

// Visits the folder of this process's control group and of each above it, since their limits count too. A container
// may see its own at the top. Each line is "NUMBER:CONTROLLERS:GROUP".
template <class Visit>
void for_each_group(const std::string& controller, Visit visit) {
  std::istringstream lines(text_of("/proc/self/cgroup"));
  for (std::string number, controllers, group; std::getline(lines, number, ':') &&
                                               std::getline(lines, controllers, ':') &&
                                               std::getline(lines, group);) {
    const bool version_2 = controllers.empty();
    if (!version_2 && ("," + controllers + ",").find("," + controller + ",") == std::string::npos) continue;
    const std::string top = version_2 ? "/sys/fs/cgroup" : "/sys/fs/cgroup/" + controller;
    for (size_t end = group == "/" ? 0 : group.size();; end = group.rfind('/', end - 1)) {
      visit(top + group.substr(0, end), version_2);
      if (end == 0 || end == std::string::npos) break;
    }
  }
}

std::optional<CpuLimit> tightest_cpu_limit() {
  std::optional<CpuLimit> tightest;
  for_each_group("cpu", [&](const std::string& folder, bool version_2) {
    const std::optional<CpuLimit> limit = limit_in(folder, version_2);
    if (limit && (!tightest || limit->cores() < tightest->cores())) tightest = limit;
  });
  return tightest;
}

// As "MAJOR:MINOR". Limits are set on a whole disk, not on a partition. The call asks for no times; see status_of.
std::string disk_of(int descriptor) {
  struct statx status {};
  statx(descriptor, "", AT_EMPTY_PATH, 0, &status);
  const std::string device =
      std::to_string(status.stx_dev_major) + ":" + std::to_string(status.stx_dev_minor);
  const std::string folder = "/sys/dev/block/" + device;
  const std::string disk = text_of(folder + "/partition").empty() ? device : text_of(folder + "/../dev");
  return disk.substr(0, disk.find('\n'));
}

struct Processors {
  std::atomic<int> usable = 0;
  std::atomic<Nanos> quota = 0;
  std::atomic<bool> is_rationed = false;  // by a limit below its cores
  std::atomic<int64_t> stops = -1;        // as its group has counted them
  std::atomic<Nanos> calm_at = 0;         // when the last of those will be forgotten
};

void note_stops(Processors& known, const CpuLimit& limit, Nanos time) {
  constexpr std::string_view label = "nr_throttled ";
  const std::string figures = text_of(limit.folder + "/cpu.stat");
  const size_t at = figures.find(label);
  int64_t stops = 0;
  if (at != std::string::npos) std::istringstream(figures.substr(at + label.size())) >> stops;
  if (const int64_t before = known.stops.exchange(stops); before >= 0 && stops > before)
    known.calm_at = time + stops_remembered_for;
}

// Asking takes as long as several commits. A process that makes few calls, as each of a thousand does, uses little
// processor time, so it asks seldom.
const Processors& processors(bool is_busy) noexcept {
  static std::atomic<Nanos> ask_at = 0;
  static Counter calls;
  static Processors known;
  calls.set(calls.get() + 1);
  const Nanos time = now();
  const Nanos slack = is_busy || calls.get() >= busy_calls ? 0 : seldom_slack;
  if (Nanos due = ask_at.load();
      (due == 0 || time >= due + slack) && ask_at.compare_exchange_strong(due, time + 2 * second)) {
    calls.set(0);
    const Uncancellable uncancellable;
    try {
      const std::optional<CpuLimit> limit = tightest_cpu_limit();
      const double allowed = count_allowed_cores();
      known.usable = static_cast<int>(limit ? std::min(allowed, limit->cores()) : allowed);
      known.quota = limit && limit->cores() < 1 ? limit->quota_us * microsecond : 0;
      known.is_rationed = limit && limit->cores() < allowed;
      if (known.is_rationed) note_stops(known, *limit, time);
    } catch (const std::bad_alloc&) {
      known.usable = 0;
    }
  }
  return known;
}

}  // namespace

Nanos write_interval_in(const std::string& limits, const std::string& disk, const std::string& key,
                        int64_t cost) {
  std::istringstream lines(limits);
  for (std::string line; std::getline(lines, line);) {
    if (!line.starts_with(disk + " ")) continue;
    const size_t at = line.find(" " + key);
    int64_t per_second = 0;
    if (at != std::string::npos) std::istringstream(line.substr(at + 1 + key.size())) >> per_second;
    return per_second > 0 ? cost * second / per_second : 0;
  }
  return 0;
}

Nanos File::write_interval() const noexcept try {
  const Uncancellable uncancellable;
  Nanos longest = 0;
  std::string disk;
  const auto note = [&](const std::string& limits, const std::string& key, int64_t cost) {
    if (limits.empty()) return;
    if (disk.empty()) disk = disk_of(descriptor_);
    longest = std::max(longest, write_interval_in(limits, disk, key, cost));
  };
  for_each_group("blkio", [&](const std::string& folder, bool version_2) {
    const std::string requests =
        text_of(folder + (version_2 ? "/io.max" : "/blkio.throttle.write_iops_device"));
    note(requests, version_2 ? "wiops=" : "", 1);
    note(version_2 ? requests : text_of(folder + "/blkio.throttle.write_bps_device"),
         version_2 ? "wbps=" : "", request_bytes_min);
  });
  return longest;
} catch (const std::bad_alloc&) {
  return 0;
}

// The fifth number counts writes, and the sixteenth flushes.
uint64_t File::disk_requests() const noexcept try {
  const Uncancellable uncancellable;
  std::istringstream numbers(text_of("/sys/dev/block/" + disk_of(descriptor_) + "/stat"));
  uint64_t requests = 0;
  for (uint64_t field = 1, number = 0; numbers >> number; ++field)
    requests += field == 5 || field == 16 ? number : 0;
  return requests;
} catch (const std::bad_alloc&) {
  return 0;
}

// A virtio disk is a device below a PCI function, whose interrupts are named like "virtio1-req.0".
int interrupt_core_in(const std::string& sys, const std::string& proc, const std::string& disk) {
  const std::string folder = sys + "/dev/block/" + disk + "/device/../msi_irqs";
  const std::unique_ptr<DIR, int (*)(DIR*)> interrupts(opendir(folder.c_str()), closedir);
  int queues = 0;
  std::string cores;
  while (const dirent* entry = interrupts ? readdir(interrupts.get()) : nullptr) {
    const std::string number = entry->d_name;
    if (text_of(concat(sys, "/kernel/irq/", number, "/actions")).find("-req.") == std::string::npos) continue;
    if (++queues > 1) return no_core;
    cores = text_of(concat(proc, "/irq/", number, "/effective_affinity_list"));
  }
  std::istringstream list(cores);
  int core = 0;
  return list >> core && list.get() == '\n' ? core : no_core;
}

int File::interrupt_core() const noexcept try {
  const Uncancellable uncancellable;
  return interrupt_core_in("/sys", "/proc", disk_of(descriptor_));
} catch (const std::bad_alloc&) {
  return no_core;
}

uint64_t memory_limit() {
  const Uncancellable uncancellable;
  uint64_t lowest = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES)) * sysconf(_SC_PAGESIZE);
  for_each_group("memory", [&](const std::string& folder, bool version_2) {
    std::istringstream text(text_of(folder + (version_2 ? "/memory.max" : "/memory.limit_in_bytes")));
    if (uint64_t limit = 0; text >> limit) lowest = std::min(lowest, limit);
  });
  return lowest;
}

int usable_cores() noexcept {
  return processors(false).usable;
}

bool is_rationed_below(int cores) noexcept {
  const Processors& known = processors(false);
  return known.is_rationed && (known.usable < cores || now() < known.calm_at);
}

// A core's line is "cpuN USER NICE SYSTEM IDLE IOWAIT ...", and they follow one line of sums.
std::optional<Nanos> idle_time() noexcept try {
  const Uncancellable uncancellable;
  const std::optional<cpu_set_t> cores = allowed_cores();
  std::istringstream lines(text_of("/proc/stat", 64 << 10));
  int counted = 0;
  int64_t ticks = 0;
  for (std::string line; cores && std::getline(lines, line) && line.starts_with("cpu");) {
    int64_t core = 0, busy = 0, idle = 0, waiting = 0;
    if (line.starts_with("cpu ") ||
        !(std::istringstream(line.substr(3)) >> core >> busy >> busy >> busy >> idle >> waiting) ||
        !CPU_ISSET(core, &*cores))
      continue;
    ++counted;
    ticks += idle + waiting;
  }
  // A sandbox may show other cores than the real ones, or no times at all.
  if (!cores || counted != CPU_COUNT(&*cores) || ticks == 0) return std::nullopt;
  return ticks * (second / sysconf(_SC_CLK_TCK));
} catch (const std::bad_alloc&) {
  return std::nullopt;
}

std::optional<Nanos> cpu_quota() noexcept {
  const Nanos quota = processors(true).quota;
  return quota != 0 ? std::optional(quota) : std::nullopt;
}

}  // namespace wharf::platform
