#pragma once

#include <map>

#include "gateway/run.h"

namespace bench::gateway {

// Every 200 ms a random worker is stopped for 50 ms, or one time in twenty for 5 s. Every second a random
// worker is killed and started again.
class Faults {
 public:
  // Processes that are no workers, and are as likely to be struck as one. They get SIGSTOP, SIGCONT or SIGKILL.
  struct Others {
    size_t count;
    std::function<void(size_t index, int signal)> strike;
  };

  Faults(Run& run, uint64_t begin_ns, Others others = {});
  void tick(uint64_t time_ns);
  void resume_all();

 private:
  // The others are numbered after the members.
  std::optional<size_t> pick_running_victim(size_t spared = SIZE_MAX);
  void strike(size_t victim, int signal, const char* mark = "");

  Run& run_;
  Others others_;
  Random random_;
  uint64_t next_stop_ns_;
  uint64_t next_kill_ns_;
  std::multimap<uint64_t, size_t> resumptions_;
};

}  // namespace bench::gateway
