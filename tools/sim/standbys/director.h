// A run of three nodes, each with a relay and some workers, for the focuses "standbys", "quorum", "failovers" and
// "forwarding". The last is like one of the two before it, but every host may write.
#pragma once

#include "world.h"

namespace wharf::sim {

inline bool is_cluster(const Plan& plan) {
  return plan.focus == "standbys" || plan.focus == "quorum" || plan.focus == "failovers" ||
         plan.focus == "forwarding";
}

inline bool has_light_work(const Plan& plan) {
  return plan.focus == "failovers" || (plan.focus == "forwarding" && plan.seed % 3 == 0);
}

void direct_cluster(World& world);  // from the director's thread. It ends the run

}  // namespace wharf::sim
