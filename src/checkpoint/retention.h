// Keeps old versions within Options::retained_bytes_max. It is asked before each step.
//
// The versions of snapshots that have ended are mixed with those of the others. So near the cap a whole sweep
// *purges*: it rewrites each group that has a past. If the next step could still pass the cap, the oldest snapshots expire, as many as seem to hold
// half of it, and it purges again. If the versions grow all the same, every snapshot expires, and dropping them
// then takes no writing.
#pragma once

#include "log/log.h"
#include "shared/snapshots.h"
#include "store/root.h"
#include "store/version.h"

namespace wharf {

// The largest limit that one of these snapshots has. That is its own handle's. A read-only handle that has set none takes
// the largest of the handles that are open, so that a backup keeps as much as the service beside it allows.
uint64_t retention_cap(const Region& region, std::span<const OpenSnapshot> snapshots);

// `kept_bytes` are those for `snapshots`, and a step may add `step_bytes`. True if it has raised
// `root.expired_below` past some of them.
// `purge_mark` is its memory from one published step to the next. A wrong one moves a purge, and no more.
bool expire_snapshots(const Log& log, Root& root, uint64_t& purge_mark, const Snapshots& snapshots,
                      uint64_t kept_bytes, uint64_t step_bytes, uint64_t cap);

}  // namespace wharf
