// What a write transaction is spending its time on.
#pragma once

#include <array>

#include "platform/process.h"

namespace wharf::diag {

using platform::Counter;
using platform::Nanos;

// A reading of the host's monotonic clock, on which all time namespaces agree.
using HostTime = Nanos;

enum class Phase : uint8_t {
  body,           // the program's own code, with its reads
  lost_attempts,  // none is ever in this phase. A conflict moves the attempt's work here
  priority,       // waiting for a transaction that has priority on the same keys
  exclusive,      // waiting for an exclusive transaction
  log_room,       // waiting for checkpoints, or for the log's file to grow
  ordering,       // validating, waiting for the turn, and editing pages
  large,          // writing or merging a large transaction, its own or another's
  flush,
  quorum,
};
inline constexpr std::array phase_names = {"body",     "lost_attempts", "priority", "exclusive", "log_room",
                                           "ordering", "large",         "flush",    "quorum"};

constexpr size_t index_of(Phase phase) {
  return static_cast<size_t>(phase);
}
static_assert(phase_names.size() == index_of(Phase::quorum) + 1);

constexpr const char* name_of(Phase phase) {
  return phase_names[index_of(phase)];
}

using PhaseTimes = std::array<Nanos, phase_names.size()>;

// One slot's, in the shared memory. Only its owner writes it, and a reader may see words of two transactions.
struct alignas(64) Activity {
  Counter began_at;  // 0 between transactions, when the next eight mean nothing
  Counter phase;
  Counter phase_began_at;
  Counter waits_for;  // a slot plus one, or 0
  Counter is_large;
  Counter is_exclusive;
  Counter conflicts;
  Counter rows;
  Counter bytes;

  Counter deferred_position;  // of the last deferred commit
  Counter deferred_at;
  // The whole handle's, as of this slot's last transaction.
  Counter handle_commits;
  Counter handle_conflicts;
};

}  // namespace wharf::diag
