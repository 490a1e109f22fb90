#include "commit/lobby.h"

#include <algorithm>

#include "base/hooks.h"

namespace wharf {
namespace {

constexpr platform::Nanos patience = platform::millisecond;
constexpr platform::Nanos nap = 8 * platform::millisecond;  // all that a paused waker can cost
constexpr platform::Nanos forced_nap = 100 * platform::microsecond;
constexpr uint32_t sleepers_bit = 1;  // of lobby_signal

}  // namespace

Lobby::Lobby(const Region& region, uint32_t slot) : region_(region), place_(slot % lobby_places) {
  for (LeaseWord& word : region->commit.lobby) places_.emplace_back(word, slot);
}

uint32_t Lobby::places_taken() const {
  return std::ranges::count_if(region_->commit.lobby,
                               [](const LeaseWord& word) { return Lease::holder(word).has_value(); });
}

bool Lobby::try_enter() {
  for (size_t tried = 0; tried < places_.size(); ++tried, place_ = (place_ + 1) % places_.size()) {
    if (places_[place_].try_take(patience) != Lease::Attempt::refused) return true;
  }
  return false;
}

// One who wakes to find no place goes ahead without. So nobody sleeps twice, and the lobby starves nobody.
void Lobby::enter() {
  for (;;) {
    const uint32_t signal = region_->commit.lobby_signal.load();
    // A newcomer queues behind the sleepers, if enough are inside to wake them.
    const bool queue = (signal & sleepers_bit) != 0 && places_taken() > lobby_places / 2;
    const bool forced = !queue && sometimes("lobby.full");  // then there may be nobody to wake us
    if (!queue && !forced && try_enter()) return;
    if (!region_->commit.lobby_signal.compare_exchange(signal, signal | sleepers_bit)) continue;
    reached("lobby.sleeping");
    platform::futex_wait(region_->commit.lobby_signal, signal | sleepers_bit, forced ? forced_nap : nap);
    try_enter();
    return;
  }
}

void Lobby::leave() noexcept {
  if (!places_[place_].held()) return;
  places_[place_].release();
  const uint32_t signal = region_->commit.lobby_signal.load();
  if ((signal & sleepers_bit) == 0) return;
  const uint32_t bumped = region_->commit.lobby_signal.fetch_add(2) + 2;
  if (platform::futex_wake(region_->commit.lobby_signal, 1) == 0 && (bumped & sleepers_bit) != 0 &&
      region_->commit.lobby_signal.compare_exchange(bumped, bumped + 1)) {
    platform::futex_wake(region_->commit.lobby_signal);  // any who fell asleep in between
  }
}

}  // namespace wharf
