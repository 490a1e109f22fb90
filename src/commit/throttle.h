// Slows one lane's commits when the log nears its cap, so that checkpoints catch up before it is full.
//
// Room comes back only when a checkpoint ends, which may take seconds. So the delay grows in inverse
// proportion to the room that is left, and the room lasts. Each delay pays for the lane's last commit, which
// has called for a checkpoint by then. So a first commit is not delayed, and neither is a retry.
#pragma once

#include "diag/stopwatch.h"
#include "log/log.h"
#include "shared/deadline.h"

namespace wharf {

class Throttle {
 public:
  explicit Throttle(const Log& log) : log_(log) {}

  void before_commit(const Deadline& deadline, diag::Stopwatch& stopwatch);
  void after_commit(uint64_t record_bytes);

 private:
  platform::Nanos delay() const;

  const Log& log_;
  // Of this lane's last commit.
  uint64_t record_bytes_ = 0;
  bool owes_delay_ = false;
};

}  // namespace wharf
