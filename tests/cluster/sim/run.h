// One seeded run: clients and random faults, and then, with every fault mended, a check that the cluster recovers.
#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace wharf::cluster::test {

using Counts = std::map<std::string, uint64_t>;  // of faults, and of what the cluster did

// Throws Violation.
Counts run_seed(uint64_t seed, bool traced = false);

}  // namespace wharf::cluster::test
