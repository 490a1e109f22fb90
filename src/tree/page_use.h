// Which of a snapshot's pages are in use. Runs are in file order.
#pragma once

#include <vector>

#include "tree/space.h"

namespace wharf::tree {

// See leaks.h. Nullopt if there can be none. Otherwise it reads everything, and damage is Errc::corrupt, since
// the pages that it hides would pass for leaks.
std::optional<std::vector<Run>> leaked_runs(PageReader& pages);
// The pages whose contents matter: neither free, leaked nor merely reserved.
enum class LeakedPages { left_out, kept };
std::vector<Run> runs_in_use(PageReader& pages, LeakedPages leaks = LeakedPages::left_out);
// The pages that could be allocated, with neighbours joined.
std::vector<Run> free_runs(PageReader& pages);
uint64_t pages_in(const std::vector<Run>& runs);

}  // namespace wharf::tree
