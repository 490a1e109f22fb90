#include "log/witness.h"

#include "base/hooks.h"

namespace wharf {

// A late write takes the note back, so its writer looks again.
void write_witness(const Region& region, platform::StartWriter& note, LogPosition end) {
  FlushState& state = region->flush;
  state.synced.raise(end);
  for (Witness witness; witness.durable != state.synced.load();) {
    witness = {state.synced.load(), state.durable_in.load()};
    const auto write = [&] {
      reached("flush.before_note");
      note.write(bytes_of(witness).first<sizeof witness>());
    };
    if (region.errors().attempt("note.write", write)) continue;
    // The records are durable without it.
    region->counters.note_failures.add();
    return reached("flush.note_failed");
  }
}

}  // namespace wharf
