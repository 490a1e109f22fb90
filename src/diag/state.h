// What the handles of a session leave in its memory for reports (docs/guide/monitoring.md). All zeros are its first state.
//
// Nothing that the engine does depends on it, and nobody waits for it. A writer that dies or pauses may cost a count, or
// one sealed value. Readers trust no word, since any attached program can scribble here.
#pragma once

#include "base/slots.h"
#include "diag/identity.h"
#include "diag/tally.h"
#include "diag/waits.h"

namespace wharf::diag {

struct ErrorNote {
  HostTime time = 0;
  Identity handle;
  Text<502> message;
};

// All errors of one name.
struct ErrorEntry {
  using Name = Text<38>;

  Counter name_hash;  // 0 while the entry is free. It is set once
  Counter count;
  Sealed<Name> name;  // every writer stores the same words
  // Used in turn, so that a writer who dies or pauses in one leaves the other whole.
  std::array<Sealed<ErrorNote>, 2> notes;
};

struct ConflictNote {
  enum class Kind : uint32_t { key, range, list_of_tables };

  uint64_t name = 0;
  Identity loser;
  Kind kind = Kind::key;
  Text<limits::table_name_bytes_max + 3> table;
  Text<126> key;
};

struct WriterNote {
  uint64_t name = 0;
  Identity writer;
};

struct HoldUpNote {
  uint64_t name = 0;
  Identity holder;
  uint64_t phase = 0;
};

struct SlowNote {
  uint64_t name = 0;
  Identity handle;
  HostTime ended_at = 0;
  Nanos duration = 0;
  Nanos longest_body = 0;
  Nanos own_work = 0;  // the longest body, or all the work of a large transaction
  uint64_t is_exclusive = 0;
  uint64_t conflicts = 0;
  uint64_t rows = 0;
  uint64_t bytes = 0;
};

// What one slot's owner says of itself. Only that owner writes it.
struct SlotNotes {
  Activity activity;
  Sealed<Identity> identity;
};

using SlowTally = Tally<SlowNote, 32>;

struct State {
  static constexpr size_t conflict_sites = 64;

  WaitState waits;
  FlushTimes flushes;
  Tally<ConflictNote, conflict_sites> conflicts;           // each weighs 1
  std::array<Sealed<WriterNote>, conflict_sites> writers;  // of the same keys
  // These three weigh microseconds.
  Tally<HoldUpNote, 32> hold_ups;
  SlowTally slow_bodies;
  SlowTally large_transactions;
  std::array<ErrorEntry, 96> errors;  // filled from the front. The engine has fewer names than that
  std::array<SlotNotes, slots_in_all> slots;
};

}  // namespace wharf::diag
