// Tells diag/conflicts.h about a transaction's keys. Call none of these in the serial section.
#pragma once

#include "txn/workspace.h"

namespace wharf::txn {

// For a transaction that has just lost, and still has its snapshot. A compaction waits for that snapshot
// before it has the keys forgotten, so even a process that pauses here cannot bring back an erased key.
void note_conflict(Workspace& workspace) noexcept;

// Such as ` in table "jobs"`. It has no key, since messages get logged. The transaction's reads and writes are then gone.
std::string where_it_lost(Workspace& workspace);

void note_writes(Workspace& workspace) noexcept;  // for one that has just been ordered

}  // namespace wharf::txn
