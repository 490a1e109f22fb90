// A commit as it travels between nodes: its pages' deltas, without the links, which each node makes for itself.
// docs/internals/format.md has the bytes.
#pragma once

#include "commit/draft.h"
#include "replica/replica.h"

namespace wharf::replica {

// `record` is an intact commit record of a node. It `is_confirmed` if the sender knows that nothing can take it back.
Shipped ship(ByteSpan record, const Place& parent, bool is_confirmed);

struct Arrival {
  Place place;
  bool by_quorum = false;
  bool is_confirmed = false;
  size_t first_entry = 0;
  size_t entry_count = 0;
  ClockReading clock;  // its primary's
};

// Adds the commit's entries, which point into it, to `entries`. Errc::corrupt unless it is sound and follows `parent`.
Arrival unpack(const Region& region, const Shipped& commit, const Place& parent,
               std::vector<ForeignEntry>& entries);

}  // namespace wharf::replica
