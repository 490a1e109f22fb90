// Sees each setting that the host's clock is given, even one that is undone before the next commit or round.
#pragma once

#include <mutex>
#include <thread>
#include <vector>

#include "log/clock.h"

namespace wharf::archive {

class ClockWatch {
 public:
  ClockWatch();

  // Those that it has seen since the last call. Any thread may ask.
  std::vector<int64_t> take_settings();

 private:
  void look();
  void watch(const std::stop_token& stop);

  std::mutex mutex_;
  std::vector<int64_t> settings_;
  std::jthread thread_;
};

}  // namespace wharf::archive
