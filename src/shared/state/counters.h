// The shared state that only reports read. See shared/layout.h.
#pragma once

#include "shared/state/words.h"

namespace wharf {

// For reports. Whoever does the thing adds to them, and a death may lose one count.
struct Counters {
  Counter flushes, flush_ns, log_resets, checkpointed_pages, damaged_reads;
  Counter commit_takeovers, flush_takeovers, checkpoint_takeovers;
  Counter log_repairs, log_doubts, note_failures;
  Atomic<uint64_t> longest_sync_ns;
};

}  // namespace wharf
