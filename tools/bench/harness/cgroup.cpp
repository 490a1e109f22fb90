#include "harness/cgroup.h"

#include <unistd.h>

#include <cstring>
#include <fstream>

#include "harness/failure.h"

namespace bench {
namespace {

namespace fs = std::filesystem;

constexpr double cpu_period_us = 100'000;  // the kernel's default in both versions

size_t groups_made = 0;

// Lines of /proc/self/cgroup are "number:controllers:path". Version 2 has no controllers there.
fs::path own_group(const fs::path& mount, const std::string& controller) {
  std::ifstream groups("/proc/self/cgroup");
  for (std::string number, controllers, path;
       std::getline(std::getline(std::getline(groups, number, ':'), controllers, ':'), path);) {
    if (("," + controllers + ",").find("," + controller + ",") != std::string::npos) {
      return mount / fs::path(path).relative_path();
    }
  }
  throw std::runtime_error("this process is in no control group under " + mount.string());
}

// Freezing always uses version 2, because a process frozen by version 1 cannot be killed.
fs::path default_parent(Cgroup::Purpose purpose) {
  const fs::path root = "/sys/fs/cgroup";
  if (fs::exists(root / "cgroup.controllers")) return own_group(root, "");
  if (purpose == Cgroup::Purpose::freeze) return own_group(root / "unified", "");
  const std::string controller = purpose == Cgroup::Purpose::cpu ? "cpu" : "memory";
  return own_group(root / controller, controller);
}

}  // namespace

Cgroup::Cgroup(Purpose purpose, const fs::path& parent)
    : path_((parent.empty() ? default_parent(purpose) : parent) /
            fmt::format("wharf-bench-{}-{}", getpid(), groups_made++)),
      version_2_(fs::exists(path_.parent_path() / "cgroup.controllers")) {
  fs::create_directory(path_);
}

Cgroup::~Cgroup() {
  rmdir(path_.c_str());
}

void Cgroup::add(pid_t process) const {
  write("cgroup.procs", std::to_string(process));
}

void Cgroup::set_frozen(bool frozen) const {
  write("cgroup.freeze", frozen ? "1" : "0");
}

void Cgroup::limit_cpu(double cores) const {
  write(version_2_ ? "cpu.max" : "cpu.cfs_quota_us", fmt::format("{:.0f}", cores * cpu_period_us));
}

void Cgroup::unlimit_cpu() const {
  write(version_2_ ? "cpu.max" : "cpu.cfs_quota_us", version_2_ ? "max" : "-1");
}

void Cgroup::limit_memory(uint64_t bytes) const {
  write(version_2_ ? "memory.max" : "memory.limit_in_bytes", std::to_string(bytes));
}

uint64_t Cgroup::memory_used_bytes() const {
  uint64_t bytes = 0;
  std::ifstream(path_ / (version_2_ ? "memory.current" : "memory.usage_in_bytes")) >> bytes;
  return bytes;
}

void Cgroup::write(const std::string& file, const std::string& value) const {
  if (std::ofstream stream(path_ / file); !(stream << value << std::flush)) {
    throw std::runtime_error(fmt::format("cannot write {}: {}; name a group you control with --cgroup",
                                         (path_ / file).string(), std::strerror(errno)));
  }
}

}  // namespace bench
