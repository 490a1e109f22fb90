// Which of a snapshot's pages are in use. Runs are in file order.
#pragma once

#include <vector>

#include "tree/space.h"

namespace wharf::tree {

// The leaks (leaks.h), for which it reads every page. Nullopt if there can be none, or if there is damage, since
// the pages that it hides would pass for leaks.
std::optional<std::vector<Run>> leaked_runs(PageReader& pages);
// The pages whose contents matter: neither free, leaked nor merely reserved.
std::vector<Run> runs_in_use(PageReader& pages);
// The pages that could be allocated, with neighbours joined.
std::vector<Run> free_runs(PageReader& pages);
uint64_t pages_in(const std::vector<Run>& runs);

}  // namespace wharf::tree
