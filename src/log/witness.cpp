#include "log/witness.h"

#include "base/hooks.h"

namespace wharf {

// A late write takes the note back, so its writer looks again.
void write_witness(const Region& region, const platform::File& note, LogPosition end) {
  FlushState& state = region->flush;
  state.synced.raise(end);
  for (Witness witness; witness.durable != state.synced.load();) {
    witness = {state.synced.load(), state.durable_in.load()};
    reached("flush.before_note");
    // The records are durable without it.
    if (!succeeds([&] { note.write(0, bytes_of(witness)); })) return reached("flush.note_failed");
  }
}

}  // namespace wharf
