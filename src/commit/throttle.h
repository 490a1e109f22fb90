// Slows one lane's commits when the log nears its cap, so that checkpoints catch up before it is full.
//
// Room comes back only when a checkpoint ends, which may take seconds. So the delay grows in inverse
// proportion to the room that is left, and the room lasts. Each delay pays for the lane's last commit, which
// has called for a checkpoint by then. So a first commit is not delayed, and neither is a retry.
//
// A lane that writes far larger records than those around it is slowed first, and in proportion to their
// size. So a large transaction does not take the room that small ones need.
#pragma once

#include "log/log.h"
#include "shared/deadline.h"

namespace wharf {

class Throttle {
 public:
  explicit Throttle(const Log& log) : log_(log) {}

  void before_commit(const Deadline& deadline);
  void after_commit(LogPosition end, uint64_t record_bytes);

 private:
  platform::Nanos delay() const;

  const Log& log_;
  // Of this lane's last commit.
  LogPosition end_{};
  uint64_t record_bytes_ = 0;
  uint64_t records_ = 0;  // in the whole log, by then
  bool outsized_ = false;
  bool owes_delay_ = false;
};

}  // namespace wharf
