// One handle's share of everyone's checkpoints.
//
// A process with a CPU limit of its own cannot pay for them all, and its application stands still whenever its
// limit is used up. So a holder that sweeps for others too leaves the turn after a *stint*. That is time by the
// clock in which it worked or could not run, so it also ends under a limit that cannot be seen. Afterwards the
// handle is slower to take a free turn than those who have rested for longer.
//
// A sweep goes only as fast as its holder. So under a known limit a stint is short enough to end before the limit
// strikes, and the sweep draws on everyone's in turn.
#pragma once

#include <algorithm>
#include <optional>

#include "platform/process.h"

namespace wharf {

class Stint {
 public:
  // Long enough for a committer to come by and take the turn.
  static constexpr platform::Nanos reluctance_max = 20 * platform::millisecond;

  // `quota` is from platform::cpu_quota.
  void begin(std::optional<platform::Nanos> quota) {
    left_ = quota ? std::clamp(*quota / quota_share, length_min, length_max) : length_max;
    overtime_ = quota ? 0 : overtime_max;
  }
  bool is_over(bool handover_is_dear = false) const {
    return left_ + (handover_is_dear ? overtime_ : 0) <= 0;
  }

  // For a slice of the holder's that began `late` and worked for `took`.
  void add(platform::Nanos late, platform::Nanos took, platform::Nanos now) {
    const platform::Nanos time = took + (late > usual_lateness_max ? late : 0);
    left_ -= time;
    rested_at_ = std::min(std::max(rested_at_, now) + time * rest_ratio, now + length_max * rest_ratio);
  }

  // How long to leave a free turn to others.
  platform::Nanos reluctance(platform::Nanos now) const {
    const platform::Nanos rest = std::max<platform::Nanos>(rested_at_ - now, 0);
    return reluctance_max * rest / (rest + rest_for_half_reluctance);
  }

 private:
  // A handover costs about a millisecond, and one more sync.
  static constexpr platform::Nanos length_min = 3 * platform::millisecond;
  static constexpr platform::Nanos length_max = 250 * platform::millisecond;
  // One costs about length_max if the log has to be read from the disk again.
  static constexpr platform::Nanos overtime_max = 15 * length_max;
  static constexpr platform::Nanos quota_share = 3;
  static constexpr platform::Nanos usual_lateness_max = 5 * platform::millisecond;
  static constexpr platform::Nanos rest_ratio = 20;
  static constexpr platform::Nanos rest_for_half_reluctance = 100 * platform::millisecond;

  platform::Nanos left_ = length_max;
  platform::Nanos overtime_ = 0;
  platform::Nanos rested_at_ = 0;
};

}  // namespace wharf
