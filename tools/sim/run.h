#pragma once

#include "world.h"

namespace wharf::sim {

struct Outcome {
  std::string violation;  // empty if every promise held
  uint64_t steps = 0;
};

// The same plan gives the same run, step for step.
Outcome run(const Plan& plan, const Settings& settings, Counters& counters);

}  // namespace wharf::sim
