// What a snapshot's pages are used for. Runs are in file order.
#pragma once

#include <vector>

#include "ops/meter.h"
#include "tree/space.h"

namespace wharf::ops {

// The pages whose contents matter: neither free nor merely reserved.
std::vector<tree::Run> runs_in_use(PageReader& pages);
// The pages that could be allocated, with neighbours joined.
std::vector<tree::Run> free_runs(PageReader& pages);
uint64_t pages_in(const std::vector<tree::Run>& runs);

// The roots of the tables and the catalogue's trees.
std::vector<PageId> listed_roots(PageReader& pages);
// For each page up to the last such node, whether it is a node of one of those trees, at that level or above.
// A page cannot say so itself, since a large value's pages may hold anything. It reads only the roots and the
// branches.
std::vector<bool> find_nodes(PageReader& pages, const std::vector<PageId>& roots, uint32_t level_min,
                             const Meter& meter);

// Whether pages are being filled aside, as by a bulk load, and are neither finished nor cleaned up.
bool has_bulk_load(PageReader& pages);

}  // namespace wharf::ops
