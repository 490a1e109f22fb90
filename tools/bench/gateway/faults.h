#pragma once

#include <map>

#include "gateway/run.h"

namespace bench::gateway {

// Every 200 ms a random worker is stopped for 50 ms, or one time in twenty for 5 s. Every second a random
// worker is killed and started again.
class Faults {
 public:
  Faults(Run& run, uint64_t begin_ns);
  void tick(uint64_t time_ns);
  void resume_all();

 private:
  std::optional<size_t> pick_running_worker();

  Run& run_;
  Random random_;
  uint64_t next_stop_ns_;
  uint64_t next_kill_ns_;
  std::multimap<uint64_t, size_t> resumptions_;
};

}  // namespace bench::gateway
