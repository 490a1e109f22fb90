// What a snapshot's pages are used for.
#pragma once

#include <vector>

#include "ops/meter.h"
#include "ops/omissions.h"
#include "tree/page_use.h"

namespace wharf::ops {

// The roots of the tables and the catalogue's trees.
std::vector<PageId> listed_roots(PageReader& pages);
std::vector<PageId> all_roots(PageReader& pages);  // those and the hidden trees', without zeros
// For each page up to the last such node, whether it is a node of one of those trees, at that level or above.
// A page cannot say so itself, since a large value's pages may hold anything. It reads only the roots and the
// branches. With `omissions`, it goes around those that are damaged.
std::vector<bool> find_nodes(PageReader& pages, const std::vector<PageId>& roots, uint32_t level_min,
                             const Meter& meter, Omissions* omissions = nullptr);

// The ids of the hidden trees that are not empty, in order.
std::vector<uint64_t> hidden_trees_with_rows(PageReader& pages);
// If pages are being filled aside, as by a bulk load, and are neither finished nor cleaned up: a position before which
// none of them was written.
std::optional<LogPosition> start_of_bulk_loads(PageReader& pages);

}  // namespace wharf::ops
