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
  QueueState batches;
};

// commit/gate_line.h. Anyone raises `front`, and so passes the tickets of the dead.
// NOLINTNEXTLINE(clang-analyzer-optin.performance.Padding): waiters spin on `front`
struct alignas(128) LineState {
  struct Seat {
    BellState bell;
    Atomic<uint32_t> gone;  // the last ticket here whose owner gave up, plus one
  };

  Atomic<uint64_t> front;
  alignas(128) Atomic<uint64_t> tickets;
  Atomic<uint32_t> wakings;                  // shared/waiter.h
  alignas(128) std::array<Seat, 256> seats;  // by ticket. In a longer line, some are woken for nothing
};

// txn/disclosure.h.
struct alignas(128) DisclosureState {
  Atomic<LogPosition>
      position;      // set by the gate's holder before its caller sees anything. It counts while that is shut
  AtomicPair<> ban;  // a hint: the commit with which it ends, and its length
};

// commit/exclusive_gate.h.
struct alignas(128) GateState {
  Atomic<uint64_t> holder;
  Atomic<uint64_t> heir;
  BellState signal;          // rung when it opens
  Atomic<uint32_t> wakings;  // shared/waiter.h
  Atomic<uint32_t> takings;  // a hint: raised before each, so that waiters can tell two by one holder apart
  Atomic<uint64_t>
      respite_steps;  // a hint: raised by long work that has been held up, and cleared by a taker once it stands still
  platform::Counter last_hold;  // a hint: in nanoseconds, set by each holder as it lets go
  LineState line;
  DisclosureState disclosure;
};

}  // namespace wharf
