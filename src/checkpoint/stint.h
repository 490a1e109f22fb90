// One handle's share of everyone's checkpoints.
//
// A process with a CPU limit of its own cannot pay for them all, and its application stands still whenever its
// limit is used up. So a holder that sweeps for others too leaves the turn after a *stint*. That is time by
// the clock in which it worked or could not run, so no limit has to be detected. Afterwards it is slower to
// take a free turn than those who have rested for longer.
#pragma once

#include <algorithm>

#include "platform/process.h"

namespace wharf {

class Stint {
 public:
  // Long beside the cost of a handover.
  static constexpr platform::Nanos length = 250 * platform::millisecond;
  // Long enough for a committer to come by and take the turn.
  static constexpr platform::Nanos reluctance_max = 20 * platform::millisecond;

  void begin() { used_ = 0; }
  bool is_over() const { return used_ >= length; }

  // For a step of the holder's that began `late` and worked for `took`.
  void add(platform::Nanos late, platform::Nanos took, platform::Nanos now) {
    const platform::Nanos time = took + (late > usual_lateness_max ? late : 0);
    used_ += time;
    rested_at_ = std::min(std::max(rested_at_, now) + time * rest_ratio, now + rest_max);
  }

  // How long to leave a free turn to others.
  platform::Nanos reluctance(platform::Nanos now) const {
    return std::max<platform::Nanos>(rested_at_ - now, 0) / (rest_max / reluctance_max);
  }

 private:
  static constexpr platform::Nanos usual_lateness_max = 5 * platform::millisecond;
  static constexpr platform::Nanos rest_ratio = 20;
  static constexpr platform::Nanos rest_max = length * rest_ratio;

  platform::Nanos used_ = 0;
  platform::Nanos rested_at_ = 0;
};

}  // namespace wharf
