// A focus bends a random plan towards one part of the engine: the workload that keeps it busy, and the
// faults that hurt it, aimed at its named steps. Some bugs need three or four such things at once.
#pragma once

#include "plan.h"

namespace wharf::sim {

std::vector<std::string> focus_names();
void apply_focus(Plan& plan, Random& random);  // the one that the plan names

}  // namespace wharf::sim
