// A run of three nodes, each with a relay and some workers, for the focuses "standbys", "quorum" and "failovers".
#pragma once

#include "world.h"

namespace wharf::sim {

inline bool is_cluster(const Plan& plan) {
  return plan.focus == "standbys" || plan.focus == "quorum" || plan.focus == "failovers";
}

void direct_cluster(World& world);  // from the director's thread. It ends the run

}  // namespace wharf::sim
