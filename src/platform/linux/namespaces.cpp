// What it takes to compare this process's ids and times with those of a process in another container.
#include <sys/stat.h>

#include <ctime>
#include <filesystem>
#include <sstream>

#include "platform/linux/proc.h"
#include "platform/liveness_futex.h"
#include "platform/process.h"

namespace wharf::platform {
namespace {

Nanos offset_of(std::string_view wanted) {
  std::istringstream text(start_of_proc_file("/proc/self/timens_offsets"));
  std::string clock;
  for (Nanos seconds = 0, nanoseconds = 0; text >> clock >> seconds >> nanoseconds;) {
    if (clock == wanted) return seconds * second + nanoseconds;
  }
  return 0;
}

}  // namespace

Nanos clock_offset() {
  return offset_of("monotonic");
}

// A child may be in another time namespace than its parent.
Nanos uptime() {
  static std::atomic<Nanos> offset;
  static std::atomic<uint64_t> read_in;
  if (const uint64_t process = fork_count(); read_in != process) {
    offset = offset_of("boottime");
    read_in = process;
  }
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return time.tv_sec * second + time.tv_nsec - offset;
}

std::string boot_id() {
  return start_of_proc_file("/proc/sys/kernel/random/boot_id");
}

// The last id on a process's line "NSpid" is the one that it sees. The kernel escapes line ends in the program's name.
std::vector<ForeignProcess> foreign_processes() {
  std::vector<ForeignProcess> found;
  const uint32_t own_namespace = process_namespace();
  std::error_code error;  // the processes are then unknown, as are those that this user may not inspect
  for (std::filesystem::directory_iterator entry("/proc", error), end; entry != end; entry.increment(error)) {
    const int local_id = static_cast<int>(std::strtol(entry->path().filename().c_str(), nullptr, 10));
    struct stat status {};
    if (local_id == 0 || stat((entry->path() / "ns/pid").c_str(), &status) != 0 ||
        status.st_ino == own_namespace)
      continue;
    const std::string text = whole_proc_file((entry->path() / "status").c_str());
    const size_t line = text.find("\nNSpid:\t");
    if (line == std::string::npos) continue;
    const size_t last_id = text.rfind('\t', text.find('\n', line + 1));
    found.push_back({static_cast<uint32_t>(status.st_ino),
                     static_cast<int>(std::strtol(&text[last_id], nullptr, 10)), local_id});
  }
  return found;
}

}  // namespace wharf::platform
