// What holds commits back just now: a CPU quota, the cores or the disk.
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "doctor/doctor.h"
#include "terminal.h"

namespace wharf::cli {
namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;

constexpr std::chrono::milliseconds watched_for{500};
constexpr double slow_flush_ms = 0.6;

struct Cores {
  int count = 0;
  double idle_seconds = 0;
};

// Those that the process may use. A core's line is "cpuN USER NICE SYSTEM IDLE IOWAIT ...".
Cores cores_of(int process) {
  Cores cores;
  cpu_set_t allowed;
  if (sched_getaffinity(process, sizeof allowed, &allowed) != 0) return cores;
  std::istringstream lines(kernel_text("/proc/stat"));
  for (std::string line; std::getline(lines, line) && line.starts_with("cpu");) {
    uint64_t core = 0, busy = 0, idle = 0, waiting = 0;
    if (line.starts_with("cpu ") ||
        !(std::istringstream(line.substr(3)) >> core >> busy >> busy >> busy >> idle >> waiting) ||
        !CPU_ISSET(core, &allowed))
      continue;
    ++cores.count;
    cores.idle_seconds += static_cast<double>(idle + waiting) / static_cast<double>(sysconf(_SC_CLK_TCK));
  }
  return cores;
}

uint64_t stops_by_quota(int process) {
  uint64_t stops = 0;
  for (const fs::path& group : groups_of(fmt::format("/proc/{}", process), "cpu"))
    stops += number_in(group / "cpu.stat", "nr_throttled ").value_or(0);
  return stops;
}

struct Sample {
  Sample(Database& database, int process)
      : stats(database.stats()), cores(cores_of(process)), stops(stops_by_quota(process)) {}

  Stats stats;
  Cores cores;
  uint64_t stops;
  Clock::time_point time = Clock::now();
};

}  // namespace

void check_speed(Database& database, const Process& writer, Findings& findings) {
  const Sample before(database, writer.id);
  std::this_thread::sleep_for(watched_for);
  const Sample after(database, writer.id);
  const auto grown = [&](uint64_t Stats::*count) {
    return static_cast<double>(after.stats.*count - std::min(after.stats.*count, before.stats.*count));
  };
  const double seconds = std::chrono::duration<double>(after.time - before.time).count();
  if (grown(&Stats::flushes) == 0)
    return findings.push_back({Finding::fine, "speed", "No flush ended while it watched."});

  const double flush_ms = grown(&Stats::flush_ns) / grown(&Stats::flushes) / 1e6;
  const std::string pace =
      fmt::format("{:.0f} commits a second share {:.0f} flushes of {:.2f} ms.",
                  grown(&Stats::commits) / seconds, grown(&Stats::flushes) / seconds, flush_ms);
  const auto warn = [&](const std::string& limit, const char* advice) {
    findings.push_back({Finding::warning, "speed", limit + " " + pace, advice});
  };
  // A flush that waits for a core or a quota seems slow too, so the disk comes last.
  if (after.stops > before.stops) {
    warn(fmt::format("The limit is the CPU quota of {}.", writer.name),
         "Raise the quota, or confine the processes to as many cores as it allows, with --cpuset-cpus or "
         "AllowedCPUs.");
  } else if (after.cores.count != 0 && after.cores.idle_seconds - before.cores.idle_seconds < seconds / 4) {
    warn(fmt::format("The limit is the processors: {} may use {}, and none is idle.", writer.name,
                     after.cores.count),
         "Add cores, or move other work away. Beside busy programs, let Wharf's flush thread take precedence "
         "with LimitNICE=-15.");
  } else if (flush_ms >= slow_flush_ms && grown(&Stats::flush_ns) / 1e9 >= seconds / 2) {
    warn("The limit is the disk's sync.",
         "Let more commits share each flush, with more writers or with deferred commits, or use a disk that "
         "syncs sooner.");
  } else {
    findings.push_back({Finding::fine, "speed", "No limit of this host holds commits back. " + pace});
  }
}

}  // namespace wharf::cli
