// Keeps old versions within Options::retained_bytes_max. It is asked before each piece.
//
// Near the cap the oldest snapshots expire, as many as seem to hold half of it. Their versions are mixed with
// those of the others, so a whole sweep then *purges*: it rewrites each group that has a past. If the versions
// outgrow the cap all the same, every snapshot expires, and dropping them then takes no writing.
#pragma once

#include "store/root.h"
#include "store/version.h"

namespace wharf {

// Sizes are bytes.
struct Retention {
  uint64_t cap = 0;
  uint64_t kept = 0;     // for the snapshots that have not expired
  uint64_t piece = 0;    // what one piece may add
  uint64_t pages = 0;    // of the whole database, which is the most that one snapshot can need
  uint64_t segment = 0;  // of the log
};

// True if it has raised `root.expired_below` past some of `snapshots`.
bool expire_snapshots(Root& root, const Snapshots& snapshots, const Retention& sizes);

}  // namespace wharf
