#include "commit/turn.h"

#include <bit>

#include "base/hooks.h"
#include "shared/waiting.h"

namespace wharf {

// On a busy machine a yield can cost milliseconds, so a waiter spins as long as commits keep coming. If none has
// for this long, the holder's is a large one, and a crowd of spinners would take its processor.
constexpr platform::Nanos spin_max = 2 * Turn::patience;

bool Turn::take(uint32_t doublings, const Deadline& deadline, LogPosition unless_past) {
  Poller poller;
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
    if (poller.is_due(platform::now())) deadline.check(region_.path(), "a turn to commit");
    return number_of(indexed);
  };
  wait_behind(look, spin_max, platform::yield);
  return held();
}

void Turn::hold(platform::Nanos wanted, const Deadline& deadline) {
  if (!renew()) take(std::bit_width(static_cast<uint64_t>(wanted / patience)), deadline);
}

}  // namespace wharf
