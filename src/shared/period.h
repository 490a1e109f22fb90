// Lets one of a crowd do what all of them would do at the same moment.
#pragma once

#include "platform/process.h"

namespace wharf {

// True for the first to ask in each period of that length. It goes by the clock that never stands still, so nobody
// is refused for good. Processes whose clocks differ are only let through more often.
inline bool is_first_in_period(platform::Atomic<uint64_t>& last_period, platform::Nanos length) {
  const uint64_t last = last_period.load();
  const uint64_t period = platform::now() / length;
  return last != period && last_period.compare_exchange(last, period);
}

}  // namespace wharf
