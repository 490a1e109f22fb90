#include "commit/lobby.h"

#include <algorithm>

#include "base/hooks.h"
#include "shared/sighting.h"

namespace wharf {
namespace {

constexpr uint64_t patient_places_max = 8;  // all those ahead may be dead

}  // namespace

LobbyPlace::LobbyPlace(const Region& region)
    : state_(region->commit.lobby), ticket_(state_.tickets.fetch_add(1)) {}

void LobbyPlace::await_front(platform::Nanos patience) const {
  Sighting sighting;
  for (uint64_t left = 0; ticket_ >= (left = state_.left.load()) + front_places; platform::spin_once()) {
    const uint64_t places = std::min(ticket_ + 1 - left - front_places, patient_places_max);
    if (sighting.unchanged_for(left, platform::now()) >= patience * static_cast<platform::Nanos>(places))
      return reached("commit.lobby_stood_still");
  }
}

LobbyPlace::~LobbyPlace() {
  if (platform::fork_count() == forks_) state_.left.raise(ticket_ + 1);
}

}  // namespace wharf
