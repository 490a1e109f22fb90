// Bringing the notes and the listings in line with the tables, whoever made or dropped those.
#pragma once

#include "lmdb/space.h"

namespace wharf::lmdb {

bool are_all_counted(Snapshot& snapshot);
bool is_prepared(Snapshot snapshot);
// Returns whether the database is new. 0 bytes are LMDB's default.
bool prepare(Transaction transaction, size_t map_bytes);

}  // namespace wharf::lmdb
