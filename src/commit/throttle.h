// Slows one lane's commits when the log nears its cap, so that checkpoints catch up before it is full.
//
// Room comes back only when a checkpoint ends, which may take seconds. So the delay grows in inverse
// proportion to the room that is left, and the room lasts. Each delay pays for the lane's last commit, which
// has called for a checkpoint by then. So a first commit is not delayed, and neither is a retry.
// A crowd serves those delays a few at a time, and so is admitted at the rate that checkpoints sustain (commit/admission.h).
#pragma once

#include "commit/admission.h"
#include "diag/stopwatch.h"
#include "log/log.h"
#include "shared/deadline.h"
#include "shared/retry.h"

namespace wharf {

class Throttle {
 public:
  explicit Throttle(const Log& log) : log_(log), admission_(log.region()) {}

  // One who `holds_others_up` does not queue behind them.
  void before_commit(const Deadline& deadline, diag::Stopwatch& stopwatch, bool holds_others_up = true);
  void after_try(Retry retry) noexcept;
  void note_queued() { is_retry_ = true; }
  void give_up() noexcept { admission_.leave(); }
  void after_flush() noexcept { admission_.note_return(); }
  void after_commit(uint64_t record_bytes);

 private:
  platform::Nanos delay() const;

  const Log& log_;
  Admission admission_;
  // Of this lane's last commit.
  uint64_t record_bytes_ = 0;
  bool owes_delay_ = false;
  bool is_retry_ = false;  // which may have priority, and has queued once
};

}  // namespace wharf
