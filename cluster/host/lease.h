// A lagging primary hears of a forced promotion only through its relay, which may be dead, paused or hung. So its programs go on only
// for the length of a *lease*, and a forced promotion asks a silent host for longer than that. tests/cluster/model/lease.pml models it.
//
// A lease starts at a moment such that any promotion which had begun to wait for this host by then is refused. There are three kinds:
//
// 1. One since which the relay has served every caller often enough to answer a host that keeps asking, and has dropped none. This only
//    extends a lease that still runs.
// 2. The start of the last round of a roll call, in which no host was a candidate.
// 3. Any at which the list names no other host. The lease is then endless, until one is to be listed.
//
// A lease that has run out leaves an ordinary shut primary. Times are uptimes, which go on while a machine sleeps.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "platform/process.h"

namespace wharf::cluster {

inline constexpr platform::Nanos lease_length = 5 * platform::second;  // the same on every host
inline constexpr platform::Nanos silence_outlasting_a_lease =
    lease_length * 11 / 10;  // though clocks differ in speed
inline constexpr int listenings_in_a_lease = 10;

// Finds the moments of the first kind.
class Listening {
 public:
  explicit Listening(platform::Nanos lease) : needed_(lease / listenings_in_a_lease) {}

  // Call it after each turn of the relay's loop that has left no caller waiting. A long turn counts for little, since an answer takes several.
  void note_turn(platform::Nanos now) {
    if (!began_at_) began_at_ = turned_at_ = now;
    listened_ += std::min(now - std::exchange(turned_at_, now), needed_ / 5);
    if (listened_ < needed_) return;
    since_ = std::exchange(began_at_, now);
    listened_ = 0;
  }
  void begin_again() {
    began_at_.reset();
    listened_ = 0;
  }
  std::optional<platform::Nanos> since() const { return since_; }

 private:
  platform::Nanos needed_;
  std::optional<platform::Nanos> since_;
  std::optional<platform::Nanos> began_at_;  // the next such moment
  platform::Nanos turned_at_ = 0;
  platform::Nanos listened_ = 0;
};

}  // namespace wharf::cluster
