#include "shared/lease.h"

#include <algorithm>

#include "platform/file.h"

namespace wharf {
namespace {

constexpr uint64_t holder_mask = 0xFFFF;
constexpr int doublings_shift = 16;
constexpr int count_shift = 20;
// However much a holder asked for, a dead one is replaced well within the promised 2 seconds.
constexpr platform::Nanos patience_max = platform::second;

uint32_t doublings_of(uint64_t word) {
  return word >> doublings_shift & 0xF;
}

uint64_t freed(uint64_t word) {
  return ((word >> count_shift) + 1) << count_shift;
}

}  // namespace

uint64_t Lease::successor(uint64_t word, uint32_t doublings) const {
  return freed(word) | std::min(doublings, most_doublings_) << doublings_shift | (slot_ + 1);
}

platform::Nanos Lease::wait_left(platform::Nanos patience) {
  seen_ = word_.load();
  if ((seen_ & holder_mask) == 0 || seen_ == written_off_) return 0;
  stalled_for_ = sighting_.unchanged_for(seen_, platform::now());
  const platform::Nanos wait = std::min(patience << doublings_of(seen_), patience_max);
  return std::max<platform::Nanos>(0, wait - stalled_for_);
}

void Lease::share_sighting(platform::AtomicPair<>& first_sighting) {
  wait_left(0);
  if ((seen_ & holder_mask) == 0) return;
  // Each time namespace has its own monotonic clock, but all share the date.
  const platform::Nanos to_date = platform::file_time_now() - platform::now();
  first_sighting.raise({seen_, static_cast<uint64_t>(sighting_.since() + to_date)});
  const platform::Pair first = first_sighting.load();
  if (first.key == seen_) sighting_.backdate(static_cast<platform::Nanos>(first.value) - to_date);
}

Lease::Attempt Lease::try_take(platform::Nanos patience, uint32_t doublings) {
  if (wait_left(patience) > 0) return Attempt::refused;
  const bool takeover = (seen_ & holder_mask) != 0;
  doublings_ = doublings;
  const uint64_t word = successor(seen_, doublings_);
  if (!word_.compare_exchange(seen_, word)) return Attempt::refused;
  mine_ = word;
  return takeover ? Attempt::taken_over : Attempt::taken;
}

bool Lease::renew(uint32_t extra_doublings) {
  if (mine_ == 0) return false;
  const uint64_t word = successor(mine_, doublings_ + extra_doublings);
  mine_ = word_.compare_exchange(mine_, word) ? word : 0;
  return held();
}

void Lease::release() noexcept {
  if (mine_ != 0) word_.compare_exchange(mine_, freed(mine_));
  mine_ = 0;
}

std::optional<uint32_t> Lease::holder(uint64_t word) {
  const uint32_t holder = word & holder_mask;
  return holder == 0 ? std::nullopt : std::optional(holder - 1);
}

}  // namespace wharf
