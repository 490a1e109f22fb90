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
  // Set once, before it publishes, by the first flush that finds the files in doubt or overwritten. After a death, the next sets it.
  Atomic<LogPosition> doubted_from;
  LeaseWord turn;  // to write the in-use mark, and then to allocate the main file's reserve
  WaitState for_turn;
  // Raised before that generation is noted in the header. A death leaves the note behind by one. A recovery raises it
  // to an end that may be noted.
  Atomic<Generation> noted_generation;
  // The last period of the clock in which the files' rights were found right. A death leaves their times a period old.
  Atomic<uint64_t> tended_in;
  // Where the marker has been since the file was last known to be no copy, or 0, and the last period in which changes were
  // claimed (files/fresh_copy.h). A death after either costs the next first opener its cache.
  Atomic<uint64_t> marker, claimed_in;
  Atomic<uint64_t>
      write_failures;  // which claims are sealed with. The first opener sets it while it is alone
  // Raised once a note of the log that goes so far has been synced. A death costs a second sync.
  Atomic<LogPosition> note_synced;
};

}  // namespace wharf
