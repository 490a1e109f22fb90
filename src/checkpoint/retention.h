// Keeps old versions within Options::retained_bytes_max. It is asked before each piece.
//
// Near the cap the oldest snapshots expire, as many as seem to hold half of it. Their versions are mixed with
// those of the others, so a whole sweep then *purges*: it rewrites each group that has a past. If the versions
// outgrow the cap all the same, every snapshot expires, and dropping them then takes no writing.
#pragma once

#include "log/log.h"
#include "store/root.h"
#include "store/version.h"

namespace wharf {

// `kept_bytes` are those for `snapshots`, and a piece may add `piece_bytes`. True if it has raised
// `root.expired_below` past some of them.
bool expire_snapshots(const Log& log, Root& root, const Snapshots& snapshots, uint64_t kept_bytes,
                      uint64_t piece_bytes);

}  // namespace wharf
