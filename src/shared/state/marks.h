// The shared state of the main file's marks. See shared/layout.h.
#pragma once

#include "shared/state/words.h"

namespace wharf {

// files/marks.h.
struct alignas(128) MarkState {
  Atomic<uint64_t> closing;  // the number of the newest closed mark, which may be yet to be written
  // The newest of those that a durable in-use mark overrides. If its writer stops, another writes it too.
  Atomic<uint64_t> reopened;
  // The main file's space_digest just before that mark's sync. A death costs one sync of the reserve.
  Atomic<uint64_t> synced_space;
  // Set for good by whoever finds another file's bytes in the main file (files/overwriting.h). After a death, the next
  // to look sets it.
  Atomic<uint64_t> overwritten;
  // The checkpoint steps that have drawn a tally, and one that the header must have reached (files/overwriting.h). A death leaves
  // the second lower, so a copy from that checkpoint step's time may pass.
  Atomic<uint64_t> tallies_drawn, tally_stored;
  // These two are set for good (files/file_checks.h): by a handle that does not own the log, before it flushes, and by a
  // flush, before it publishes. After a death, the next flush looks again.
  Atomic<uint32_t> has_guest, files_in_doubt;
  LeaseWord turn;  // to write the in-use mark, and then to allocate the main file's reserve
  // Raised before that generation is noted in the header. A death leaves the note behind by one. A recovery raises it
  // to an end that may be noted.
  Atomic<Generation> noted_generation;
  // The last period of the clock in which the files' rights were found right. A death leaves their times a period old.
  Atomic<uint64_t> tended_in;
  // Raised once a note of the log that goes so far has been synced. A death costs a second sync.
  Atomic<LogPosition> note_synced;
  // Of the last two checkpoint steps, by the parity of their roots' serials (files/overwriting.h). The digest covers the root and the
  // block's number, so a sample that is half stored, late or missing matches nothing.
  struct Sample {
    Atomic<uint64_t> block, digest;
  };
  std::array<Sample, 2> samples;
};

}  // namespace wharf
