// The kinds of word that the shared state is made of. shared/layout.h has the rules for all of them.
#pragma once

#include <array>

#include "platform/atomic.h"
#include "shared/generation.h"
#include "shared/lease.h"

namespace wharf {

using platform::Atomic;
using platform::AtomicPair;
using platform::Counter;
using platform::Pair;

// A position that only grows, and that changes in one step with its commit's number.
class AtomicLogPoint {
 public:
  LogPosition load() const { return pair_.key(); }
  LogPoint point() const {
    const Pair both = pair_.load();
    return {both.key, both.value};
  }
  bool raise(LogPoint point) { return pair_.raise({point.position, point.commit}); }

 private:
  AtomicPair<LogPosition, CommitNumber> pair_;
};

using BellState = Atomic<uint32_t>;  // see shared/bell.h

// shared/waiter.h. Both are hints, which anyone writes.
struct WaitState {
  BellState bell;
  Atomic<uint32_t> wakings;
};

// Names one opening of the database by one process. Never 0, and never used again.
using Incarnation = uint64_t;

}  // namespace wharf
