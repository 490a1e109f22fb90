#include "commit/turn.h"

#include <bit>

#include "base/hooks.h"
#include "shared/holder.h"
#include "shared/waiting.h"

namespace wharf {

// On a busy machine a yield can cost milliseconds, so a waiter spins as long as commits keep coming. If none has
// for this long, the holder's is a large one, and a crowd of spinners would take its processor.
constexpr platform::Nanos turn_spin_max = 2 * Turn::patience;
// Anyone may have to wait this long in a crowd, so no timeout cuts it short.
constexpr platform::Nanos wait_min = 2 * platform::millisecond;

// Only a waiter that has seen the turn move gives up at its deadline. One that has not outwaits the holder, or
// handles that never wait would never replace a stopped one.
bool Turn::take_asking(uint32_t doublings, const Deadline& deadline, LogPosition unless_past) {
  Poller poller;
  platform::Nanos refused_at = 0;
  uint64_t word = 0;
  LogPosition indexed{};
  const auto look = [&]() -> Obstacle {
    const Lease::Attempt attempt = lease_.try_take(patience, doublings);
    if (attempt == Lease::Attempt::taken_over) {
      reached("commit.takeover");
      region_->counters.commit_takeovers.add();
    }
    if (attempt != Lease::Attempt::refused) return std::nullopt;
    // The holder is about to write that cache line, so we look only once the turn has moved.
    if (std::exchange(word, lease_.last_seen()) != lease_.last_seen()) indexed = region_->log.indexed.load();
    if (indexed > unless_past) return std::nullopt;
    const char* const what = "a turn to commit";
    const platform::Nanos now = platform::now();
    if (refused_at == 0) refused_at = now;
    if (poller.is_due(now)) deadline.check_interrupted(region_.path(), what);
    if (now - refused_at >= wait_min && lease_.unchanged_since() > refused_at && deadline.passed())
      deadline.check(region_.path(), what, the_committer(region_));
    return number_of(indexed);
  };
  wait_behind(look, turn_spin_max, platform::yield);
  return held();
}

void Turn::hold(platform::Nanos wanted, uint32_t extensions, const Deadline& deadline) {
  if (renew()) return;
  const uint32_t doublings = std::bit_width(static_cast<uint64_t>(wanted / patience));
  take_asking(std::min(doublings, doublings_max + extensions), deadline, last_position);
}

}  // namespace wharf
