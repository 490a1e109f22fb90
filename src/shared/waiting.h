// The one loop in which a committer spins for another: for the turn, or at the exclusive gate.
#pragma once

#include <optional>

#include "shared/sighting.h"

namespace wharf {

// What is in the way, as a word that changes when it makes progress. Nullopt once nothing is.
using Obstacle = std::optional<uint64_t>;

// Returns once `look()` finds no obstacle. It spins until the obstacle has been the same for `spin_max`, and then
// calls `rest()` between looks, which yields or sleeps. Either may throw, to give up.
template <class Look, class Rest>
void wait_behind(Look look, platform::Nanos spin_max, Rest rest) {
  Sighting sighting;
  while (const Obstacle obstacle = look()) {
    if (sighting.unchanged_for(*obstacle, platform::now()) < spin_max) {
      platform::spin_once();
    } else {
      rest();
    }
  }
}

}  // namespace wharf
