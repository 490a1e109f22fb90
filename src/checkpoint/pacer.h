// Decides how fast a background checkpoint writes.
//
// Under load it is spread over as much of the log's growth as the cap allows: the longer a page waits, the
// more changes share its write.
//
// Every page on its way to the disk delays the log's next flush. So pages go in small bursts, one burst at
// a time, and fewer still after a burst that was slow. The longer that lets the backlog grow, the less the
// checkpoint gives way.
#pragma once

#include "checkpoint/plan.h"

namespace wharf {

// What happens as the backlog grows, in shares of the log's cap.
inline constexpr struct {
  double intended = 0.5;          // under load, checkpoints are paced to end here
  double outsized_slowed = 0.72;  // see commit/throttle.h
  double pressed = 0.78;          // by here checkpoints have all but stopped resting
  double all_slowed = 0.87;       // and go at full speed
  double nearly_full = 0.925;     // just short of what commits may use
} backlog_shares;

double backlog_share(const Log& log);

// How long a checkpointer may show no progress before another takes its turn.
platform::Nanos checkpoint_patience(const Log& log);

class CheckpointPacer {
 public:
  static constexpr size_t burst_pages_max = 128;

  explicit CheckpointPacer(const Log& log) : log_(log) {}

  void begin(const CheckpointPlan& plan, size_t pages);
  size_t next_burst();
  // How long to rest, given how long the burst before this one kept us waiting.
  platform::Nanos rest_after(platform::Nanos waited);

 private:
  double allowed_growth(const CheckpointPlan& plan) const;

  const Log& log_;
  double pages_per_share_ = 0;  // to write as the log grows by its whole cap
  LogPosition paced_to_{};      // the growth up to here is accounted for in pages_due_
  double pages_due_ = 0;
  double pressure_ = 0;
  double window_ = 1;  // pages in a burst, as far as the disk's recent speed goes
};

}  // namespace wharf
