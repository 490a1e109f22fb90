// A run of three nodes, each with a relay and some workers, for the focuses "standbys", "quorum", "failovers",
// "forwarding" and "orphans". The last two are like the two before them, but every host may write.
#pragma once

#include "world.h"

namespace wharf::sim {

inline bool every_host_writes(const Plan& plan) {
  return plan.focus == "forwarding" || plan.focus == "orphans";
}

inline bool is_cluster(const Plan& plan) {
  return plan.focus == "standbys" || plan.focus == "quorum" || plan.focus == "failovers" ||
         every_host_writes(plan);
}

inline bool has_light_work(const Plan& plan) {
  return plan.focus == "failovers" || plan.focus == "orphans" ||
         (plan.focus == "forwarding" && plan.seed % 3 == 0);
}

void direct_cluster(World& world);  // from the director's thread. It ends the run

}  // namespace wharf::sim
