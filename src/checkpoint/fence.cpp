#include "checkpoint/fence.h"

#include "base/hooks.h"
#include "checkpoint/doubtful_blocks.h"
#include "log/root_ref.h"
#include "shared/period.h"

namespace wharf {
namespace {

// For a holder whose wait for the disk has ended.
constexpr platform::Nanos time_to_wake = platform::millisecond;
constexpr platform::Nanos time_between_queuers = 2 * platform::millisecond;
constexpr uint64_t doublings_limit = Lease::doublings_max + 1;
constexpr uint32_t long_step_doublings = 3;

}  // namespace

Fence::Fence(const Log& log, const FileSet& files, const OwnSlot& slot)
    : region_(log.region()), files_(files), turn_(region_->checkpoint.turn, slot.index()) {}

// A holder that waits for the disk is as silent as a paused one, and a takeover would waste its step. So we
// first queue at the disk behind it. If a live one is displaced all the same, every holder asks for twice
// the patience until there is a new root.
bool Fence::try_take(platform::Nanos patience) {
  // Processes may disagree on the time, and two that each took the other for stalled would never finish a
  // step.
  if (!was_displaced_) turn_.share_sighting(region_->checkpoint.turn_sighted);
  if (turn_.wait_left(patience) > 0) {
    if (turn_.stalled_for() < patience || !holder_is_dead()) return false;
    turn_.write_off_holder();
  } else if (Lease::holder(region_->checkpoint.turn)) {
    // Every committer's patience ends at the same moment, and each would send the disk a sync.
    must_wait_ = !is_first_in_period(region_->checkpoint.sweep.queued_in, time_between_queuers);
    if (must_wait_) return false;
    unrecorded("the file records it, and the writers hear of it", [&] { files_.main_reader().sync(); });
    platform::sleep_for(time_to_wake);
  }
  const uint64_t setbacks = region_->checkpoint.sweep.setbacks.load();
  serial_ = newest_root(region_).serial;
  doublings_ = setbacks / doublings_limit == serial_ ? setbacks % doublings_limit : 0;
  const Lease::Attempt attempt = turn_.try_take(patience, doublings_);
  if (attempt == Lease::Attempt::refused) return false;
  region_->checkpoint.turn_taker.raise({turn_.own_word(), region_.incarnation()});
  if (attempt == Lease::Attempt::taken_over) {
    reached("checkpoint.takeover");
    region_->counters.checkpoint_takeovers.add();
  }
  number_ = region_->checkpoint.sweep.fence.fetch_add(1) + 1;
  // A rival may have checked the fence and be about to order its root, over blocks that we will take for
  // free.
  fence_committers(region_);
  // A step could not go around a truncate, and would take that for a full disk.
  must_wait_ = is_being_shortened(region_);
  if (!must_wait_) return true;
  reached("checkpoint.waits_for_truncate");
  turn_.release();
  return false;
}

// The patience that a holder has asked for, which may be a second, is not owed to a dead one. A newcomer may have its
// slot by now. A wrong answer costs a live holder its step, and no more.
bool Fence::holder_is_dead() const {
  const std::optional<uint32_t> slot = Lease::holder(turn_.last_seen());
  const Pair taker = region_->checkpoint.turn_taker.load();
  if (!slot) return false;
  const Incarnation owner = region_->slots[*slot].owner.load();
  const bool has_new_owner = Lease::holder(taker.key) == slot && taker.value != owner;
  if (!has_new_owner && region_.alive(owner)) return false;
  reached("checkpoint.holder_is_dead");
  return true;
}

platform::Nanos Fence::wait_left(platform::Nanos patience) {
  return std::max(turn_.wait_left(patience), must_wait_ ? time_to_wake : 0);
}

void Fence::note_displaced() noexcept {
  was_displaced_ = true;
  region_->checkpoint.sweep.setbacks.raise(serial_ * doublings_limit +
                                           std::min(doublings_ + 1, Lease::doublings_max));
}

void Fence::note_published() {
  was_displaced_ = false;
  serial_ = newest_root(region_).serial;
}

void Fence::release() noexcept {
  renew();
  turn_.release();
}

bool Fence::renew() {
  const bool held = turn_.held();
  if (held && !turn_.renew()) note_displaced();
  return turn_.held();
}

void Fence::renew_for_long_step() {
  if (turn_.held() && !turn_.renew(long_step_doublings)) note_displaced();
}

void Fence::check() {
  renew();
  if (region_->checkpoint.sweep.fence.load() == number_) return;
  reached("checkpoint_step.fenced_off");
  throw Overtaken{};
}

}  // namespace wharf
