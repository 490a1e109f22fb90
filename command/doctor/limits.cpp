// How near each process is to its own limits, and to those of its control groups.
#include <algorithm>
#include <array>
#include <optional>

#include "doctor/doctor.h"
#include "terminal.h"

namespace wharf::cli {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t gibibyte = uint64_t{1} << 30;

struct Allowance {
  uint64_t left() const { return limit - std::min(used, limit); }
  bool is_limited() const { return limit < uint64_t{1} << 62; }

  uint64_t limit = UINT64_MAX;
  uint64_t used = 0;
};

Allowance own_limit(const fs::path& process, std::string_view name, uint64_t used) {
  return {number_in(process / "limits", name).value_or(UINT64_MAX), used};
}

uint64_t status_of(const fs::path& process, std::string_view label) {
  return number_in(process / "status", label).value_or(0);
}

Allowance tighter(Allowance one, Allowance other) {
  return other.is_limited() && other.left() < one.left() ? other : one;
}

Allowance descriptors_of(const fs::path& process) {
  uint64_t count = 0;
  std::error_code hidden;  // another user's
  for (fs::directory_iterator entry(process / "fd", hidden), end; entry != end; entry.increment(hidden))
    ++count;
  return own_limit(process, "Max open files", count);
}

Allowance threads_of(const fs::path& process) {
  Allowance least = own_limit(process, "Max processes", status_of(process, "Threads:"));
  for (const fs::path& group : groups_of(process, "pids")) {
    least = tighter(least, {number_in(group / "pids.max").value_or(UINT64_MAX),
                            number_in(group / "pids.current").value_or(0)});
  }
  return least;
}

// The page cache fills any group and is given back in time, so it does not count as used.
Allowance memory_of(const fs::path& process) {
  Allowance least = own_limit(process, "Max data size", status_of(process, "VmData:") << 10);
  for (const fs::path& group : groups_of(process, "memory")) {
    for (const char* file : {"memory.max", "memory.limit_in_bytes"}) {
      Allowance shared{number_in(group / file).value_or(UINT64_MAX)};
      if (!shared.is_limited()) continue;
      for (const char* label : {"anon ", "rss ", "shmem "}) {
        const fs::path figures = group / "memory.stat";
        shared.used +=
            number_in(figures, std::string("total_") + label).value_or(number_in(figures, label).value_or(0));
      }
      least = tighter(least, shared);
    }
  }
  return least;
}

Allowance address_space_of(const fs::path& process) {
  return own_limit(process, "Max address space", status_of(process, "VmSize:") << 10);
}

struct Resource {
  std::string text_of(uint64_t amount) const {
    return is_in_bytes ? size_text(static_cast<double>(amount)) : std::to_string(amount);
  }

  const char* name;
  std::function<Allowance(const fs::path&)> measure;
  uint64_t spare_min;  // from docs/guide/deploying.md, "Sizing"
  bool is_in_bytes;
  const char* advice;
};

Finding judge(const Resource& resource, const std::vector<Process>& processes) {
  Allowance least;
  const Process* nearest = nullptr;
  for (const Process& process : processes) {
    const Allowance allowance = resource.measure(fmt::format("/proc/{}", process.id));
    if (!allowance.is_limited() || allowance.left() >= least.left()) continue;
    least = allowance;
    nearest = &process;
  }
  if (nearest == nullptr) return {Finding::fine, resource.name, "No limit was found."};
  const bool is_short = least.left() < resource.spare_min;
  return {is_short ? Finding::warning : Finding::fine, resource.name,
          fmt::format("The nearest to its limit is {}, with {} of {} left.", nearest->name,
                      resource.text_of(least.left()), resource.text_of(least.limit)),
          is_short ? resource.advice : ""};
}

}  // namespace

std::optional<uint64_t> number_in(const fs::path& file, std::string_view label) {
  const std::string text = "\n" + kernel_text(file);
  const size_t at = text.find("\n" + std::string(label));
  uint64_t number = 0;
  if (at == std::string::npos || !(std::istringstream(text.substr(at + 1 + label.size())) >> number))
    return std::nullopt;
  return number;
}

// A line reads "4:memory:/a/b" or "0::/a/b".
std::vector<fs::path> groups_of(const fs::path& process, const std::string& controller) {
  std::vector<fs::path> groups;
  const std::string text = kernel_text(process / "cgroup");
  for (const std::string& name : {controller, std::string()}) {
    const size_t at = text.find(":" + name + ":/");
    if (at == std::string::npos) continue;
    const size_t begin = at + name.size() + 3;
    groups.push_back(fs::path("/sys/fs/cgroup") / name);
    for (const fs::path& step : fs::path(text.substr(begin, text.find('\n', begin) - begin)))
      groups.push_back(groups.back() / step);
  }
  return groups;
}

void check_limits(const std::vector<Process>& processes, uint64_t main_file_bytes, Findings& findings) {
  if (kernel_text("/proc/self/limits").empty())
    return findings.push_back({Finding::unknown, "limits", "They cannot be read without /proc."});
  const auto file_size_of = [&](const fs::path& process) {
    return own_limit(process, "Max file size", main_file_bytes);
  };
  const auto resources = std::to_array<Resource>({
      {"descriptors", descriptors_of, 64, false,
       "Raise `ulimit -n` or LimitNOFILE, or share one handle among a process's threads."},
      {"threads", threads_of, 16, false, "Raise TasksMax, --pids-limit or `ulimit -u`."},
      {"memory", memory_of, 64 << 20, true,
       "Raise MemoryMax, --memory or `ulimit -d`. Any one container may be charged for all the shared "
       "memory."},
      {"address space", address_space_of, 64 * gibibyte, true,
       "Remove `ulimit -v` or LimitAS, since fast reads map far more than they use. Limit memory by "
       "control group instead."},
      {"file size", file_size_of, Options().log_bytes_max, true, "Raise `ulimit -f` or LimitFSIZE."},
  });
  for (const Resource& resource : resources) findings.push_back(judge(resource, processes));
}

}  // namespace wharf::cli
