// A generation is one use of one log segment. A position is (generation, offset) in one growing number.
//
// That is what makes a reset safe for a process that slept through it. The log soon grows past the sleeper's
// old offset, in the very same segment, but under a higher generation. So the sleeper's position never equals
// a new one: it is simply below the horizon (log/reset.h), and one comparison shows that.
#pragma once

#include "base/position.h"

namespace wharf {

using Generation = uint64_t;

inline constexpr int offset_bits = 22;
// A session skips at most one more generation than this. See history/session_start.h.
inline constexpr Generation skip_max = 1 << 21;
// Half of the positions below the tokens may go to skips. The other half is only for the log itself.
inline constexpr Generation last_to_skip = Generation{1} << 39;

// Whatever skips generations does so by this.
constexpr Generation after_skip(Generation from, Generation skip) {
  return from > last_to_skip ? from : from + skip;
}

constexpr Generation generation_of(LogPosition position) {
  return number_of(position) >> offset_bits;
}
constexpr uint32_t offset_of(LogPosition position) {
  return number_of(position) & ((1U << offset_bits) - 1);
}
constexpr LogPosition start_of(Generation generation) {
  return LogPosition{generation << offset_bits};
}

}  // namespace wharf
