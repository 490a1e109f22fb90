// LMDB's calls have no timeout, so neither has the handle. But its readers never wait, and a host may be cut off for good.
#pragma once

#include "wharf/wharf.h"

namespace wharf::lmdb {

// Database::snapshot, which on a host of a cluster gives Errc::busy after Wharf's usual timeout.
Snapshot timely_snapshot(Database& database);
bool is_snapshot_overdue();  // for Options::interrupted

}  // namespace wharf::lmdb
