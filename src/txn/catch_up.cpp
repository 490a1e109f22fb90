#include "txn/catch_up.h"

#include "base/hooks.h"

namespace wharf::txn {
namespace {

using platform::millisecond;
using platform::Nanos;

// Slices grow fourfold, from one that leaves the others a sixth of the time to one of a second. The long ones
// are for reads of more leaves than the index has buckets, where a few commits make every leaf suspect.
constexpr uint32_t pressure_max = 6;
constexpr Nanos gap = 200 * platform::microsecond;

constexpr uint64_t first_budget_leaves = 64;

Nanos slice_for(uint32_t pressure) {
  return millisecond << 2 * (pressure - 1);
}

}  // namespace

CatchUp::CatchUp(const Deadline& deadline)
    : deadline_(deadline), budget_leaves_(sometimes("txn.no_budget") ? 0 : first_budget_leaves) {}

bool CatchUp::fell_short(Nanos round) {
  time_left_ = deadline_.left();
  // A leaf takes about a microsecond. The second slice, 4 ms, is a wait that others may have at any time.
  const uint64_t slice_leaves = slice_for(std::max(pressure_, 2U)) / platform::microsecond;
  budget_leaves_ = std::min(2 * budget_leaves_, slice_leaves);
  if (round < shortest_round_ / 2 && !sometimes("txn.press_early")) {
    shortest_round_ = round;
    return true;
  }
  if (pressure_ == pressure_max) return false;
  reached("txn.pressing");
  ++pressure_;
  shortest_round_ = Deadline::forever;  // the next round still has all that came during this one
  return true;
}

void CatchUp::pace(Lane& lane) {
  const Nanos now = platform::now();
  if (poller_.is_due(now)) deadline_.check_interrupted(lane.path(), "a large transaction to be validated");
  if (!pressing()) return;
  Turn* const turn = &lane.committer().turn();
  if (turn_ == turn && now < slice_ends_at_) return keep_turn();

  const bool slice_ended = turn_ == turn;
  if (slice_ended) renew_turn();
  let_go();
  if (slice_ended) platform::sleep_for(gap);
  turn_ = turn;
  keep_turn();
  slice_ends_at_ = platform::now() + slice_for(pressure_);
}

bool CatchUp::renew_turn() {
  if (!turn_->held()) return false;
  if (turn_->renew()) return true;
  if (slice_for(pressure_) > Turn::patience << Turn::doublings_max) {
    reached("txn.paused_while_pressing");
    ++pauses_;
  }
  return false;
}

void CatchUp::keep_turn() {
  if (turn_ != nullptr && !renew_turn())
    turn_->hold(slice_for(pressure_), pauses_, deadline_.for_step(time_left_));
}

void CatchUp::let_go() noexcept {
  if (turn_ != nullptr) std::exchange(turn_, nullptr)->release();
}

}  // namespace wharf::txn
