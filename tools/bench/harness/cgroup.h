#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <string>

namespace bench {

// A new control group inside the caller's own, so that limits set from outside still apply. It is
// removed on destruction, by when its processes must have ended.
class Cgroup {
 public:
  enum class Purpose { freeze, cpu, memory };

  // On a host with only cgroup v2, `parent` must name a group that passes the cpu or memory controller
  // down. Empty means the caller's own group.
  Cgroup(Purpose purpose, const std::filesystem::path& parent);
  Cgroup(const Cgroup&) = delete;
  Cgroup& operator=(const Cgroup&) = delete;
  ~Cgroup();

  void add(pid_t process) const;
  void set_frozen(bool frozen) const;
  void limit_cpu(double cores) const;
  void unlimit_cpu() const;
  void limit_memory(uint64_t bytes) const;
  uint64_t memory_used_bytes() const;  // the page cache included

 private:
  void write(const std::string& file, const std::string& value) const;

  std::filesystem::path path_;
  bool version_2_;
};

}  // namespace bench
