// The shared state of src/commit. See shared/layout.h.
#pragma once

#include "shared/state/words.h"

namespace wharf {

// commit/queue.h. Whoever leaves raises `left` past its own ticket, and so past those of the dead.
struct alignas(128) QueueState {
  Atomic<uint64_t> tickets;
  Atomic<uint64_t> left;
  Atomic<uint32_t> signal;
};

// commit/committer.h.
struct CommitState {
  alignas(128) LeaseWord turn;
  QueueState queue;
};

// commit/exclusive_gate.h.
struct alignas(128) GateState {
  Atomic<uint64_t> holder;
  Atomic<uint64_t> heir;
  Atomic<uint32_t> signal;
};

}  // namespace wharf
