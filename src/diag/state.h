// What the handles of a session leave in its memory for reports (docs/monitoring.md). All zeros are its first state.
//
// Nothing that the engine does depends on it, and nobody waits for it. A writer that dies or pauses may cost a count, or
// one sealed value. Readers trust no word, since any attached program can scribble here.
#pragma once

#include "diag/identity.h"

namespace wharf::diag {

using Date =
    int64_t;  // nanoseconds since 1970. Each time namespace has its own monotonic clock, but all share the date

struct ErrorNote {
  Date date = 0;
  Identity handle;
  Text<502> message;
};

// All errors of one name.
struct ErrorEntry {
  Counter name_hash;  // 0 while the entry is free. It is set once
  Counter count;
  Sealed<Text<38>> name;  // every writer stores the same words
  // Used in turn, so that a writer who dies or pauses in one leaves the other whole.
  std::array<Sealed<ErrorNote>, 2> notes;
};

// What one slot's owner says of itself. Only that owner writes it.
struct alignas(64) SlotNotes {
  Sealed<Identity> identity;
};

struct State {
  std::array<ErrorEntry, 96> errors;  // filled from the front. The engine has fewer names than that
  std::array<SlotNotes, limits::slots_max> slots;
};

}  // namespace wharf::diag
