// Moving the oldest published layer set into its tables.
//
// For each table: its ranges are erased from the base and then forgotten; its rows are moved to the base,
// large values by reference; and its entry goes. Each step leaves what readers see as it was.
#pragma once

#include "txn/large/chunks.h"
#include "txn/large/layer_set.h"

namespace wharf::txn {

// Reads the pages that the next chunk will need. Returns how many rows they are good for.
uint32_t warm_drain(PageReader& pages, const LayerSet& oldest, uint32_t budget_pages);

// One chunk, which moves at most `rows_max` rows of its first table. It does nothing if there is no layer
// set.
void drain(Chunk& pages, uint32_t rows_max);

}  // namespace wharf::txn
