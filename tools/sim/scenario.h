// Short runs that each follow a script of faults to one rare state. The seed still chooses the schedule, the
// actions and what the disk keeps, so a scenario outlives changes to the engine, as a pinned seed does not.
#pragma once

#include "plan.h"

namespace wharf::sim {

std::vector<std::string> scenario_names();
// Replaces the plan's workload and faults with those of the scenario that `plan.focus` names.
void apply_scenario(Plan& plan);

}  // namespace wharf::sim
