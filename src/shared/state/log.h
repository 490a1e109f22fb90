// The shared state of the log's records and resets. See shared/layout.h.
#pragma once

#include "shared/state/words.h"

namespace wharf {

// log/appender.h.
struct alignas(128) LogState {
  // The end of the log, which names its generation. Anyone orders a record by the compare-and-swap that moves
  // it. The value's low half is where the last record is staged; its high half counts records and fences,
  // and so makes every committer that read the head before one fail. A flush's padding changes only the end.
  AtomicPair<LogPosition> head;
  // Every record before this is in the index. Only the last record can be missing from it, and whoever
  // builds on that record or flushes it installs it first.
  AtomicLogPoint indexed;
  // The last generation that has logged all its old sectors (log/old_sectors.h). It is raised as that record is indexed.
  Atomic<Generation> has_old_sectors;
  Counter records;        // ordered so far, roughly: each orderer adds its own, unless it dies first
  Counter padding_bytes;  // likewise, by the flusher that orders them
  Counter
      recent_padding;  // a hint, from flushers: how much of the latest records is padding; see Log::padding_share
  Atomic<uint64_t> recovered_salt;  // of the last generation that recovery adopted, or 0
};

// log/root_ref.h. Raised in this order by whoever installs the root's record; if it stops, the next one does.
struct RootState {
  std::array<AtomicPair<>, 2> checksums;  // by the parity of the serial, which is the key
  Atomic<LogPosition> logged_to;          // the end of that record
  AtomicPair<> newest;                    // the serial, and the blocks
};

// log/reset.h, which names the stage that raises each.
struct alignas(128) ResetState {
  Atomic<LogPosition> horizon;
  Atomic<LogPosition> target;  // no checkpoint has stored a later change, and no new snapshot starts below it
  // The start of the last record whose root dropped or replaced stored pages. The index does not show that, so a cached
  // page that was last checked here or earlier must be read again. It is raised before the record is ordered.
  Atomic<LogPosition> forgotten_at;
  Atomic<Generation> reusable_below;
  // Only in an onlooker's memory, where it stands for the session's floor. It is raised after the root that it goes with.
  Atomic<LogPosition> followed_floor;
  RootState root;
  // The log may be damaged in this generation or an earlier one: in both copies, or in at least one. Anyone raises
  // them. See log/damage.h.
  Atomic<Generation> damaged;
  Atomic<Generation> flawed;
};

}  // namespace wharf
