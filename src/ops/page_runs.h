// What a snapshot's pages are used for, as runs in file order.
#pragma once

#include <vector>

#include "tree/space.h"

namespace wharf::ops {

// The pages whose contents matter: neither free nor merely reserved.
std::vector<tree::Run> runs_in_use(PageReader& pages);
// The pages that could be allocated, with neighbours joined.
std::vector<tree::Run> free_runs(PageReader& pages);
uint64_t pages_in(const std::vector<tree::Run>& runs);

// Whether a bulk load has begun and has been neither published nor cleaned up.
bool has_bulk_load(PageReader& pages);

}  // namespace wharf::ops
