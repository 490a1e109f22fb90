// Whether a table holds the same rows at two positions.
#pragma once

#include "txn/catalog.h"
#include "txn/read_set.h"

namespace wharf::txn {

// If `notes` is given, the leaves consulted in `after` are listed in it.
bool same_row(const View& before, const View& after, uint64_t table, Bytes key, Read* notes = nullptr);
bool same_rows(const View& before, const View& after, uint64_t table, KeyRange keys, Read* notes = nullptr);

}  // namespace wharf::txn
