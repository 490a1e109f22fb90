#include "txn/catch_up.h"

#include <array>

#include "base/hooks.h"
#include "pager/committer.h"

namespace wharf::txn {
namespace {

using platform::millisecond;
using platform::Nanos;

// By pressure. The others get about a fifth, a seventeenth and a sixty-fifth of the time.
constexpr std::array<Nanos, 4> slices{0, millisecond, 4 * millisecond, 16 * millisecond};
constexpr Nanos gap = 200 * platform::microsecond;

}  // namespace

bool CatchUp::fell_short(Nanos round) {
  time_left_ = deadline_.left();
  if (round < shortest_round_ / 2 && !sometimes("txn.press_early")) {
    shortest_round_ = round;
    return true;
  }
  if (pressure_ + 1 == slices.size() || planted("catch_up_never_presses")) return false;
  reached("txn.pressing");
  ++pressure_;
  shortest_round_ = Deadline::forever;  // the next round still has all that came during this one
  return true;
}

void CatchUp::pace(Lane& lane) {
  const Nanos now = platform::now();
  if (next_poll_at_ == 0) next_poll_at_ = now + Deadline::poll_interval;
  if (now >= next_poll_at_) {
    deadline_.check_interrupted(lane.path(), "a large transaction to be validated");
    next_poll_at_ = now + Deadline::poll_interval;
  }
  if (!pressing()) return;
  Committer* const committer = &lane.committer();
  if (holder_ == committer && now < slice_ends_at_) return keep_turn();

  const bool slice_ended = holder_ == committer;
  let_go();
  if (slice_ended) platform::sleep_for(gap);
  holder_ = committer;
  keep_turn();
  slice_ends_at_ = platform::now() + slices[pressure_];
}

void CatchUp::keep_turn() {
  if (holder_ != nullptr) holder_->hold_turn(slices[pressure_], deadline_.for_step(time_left_));
}

void CatchUp::let_go() noexcept {
  if (holder_ != nullptr) std::exchange(holder_, nullptr)->release_turn();
}

}  // namespace wharf::txn
