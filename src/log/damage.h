// Damage to both copies of the log while it is in use, as when its file is cut short or overwritten.
//
// A recovery ends at the first damaged record, so it would reach no commit that follows one. Whoever meets damage
// therefore notes it (Reset::note_damage), and no commit is admitted or acknowledged until a recovery would start
// past it. A checkpoint brings that about, if the index leads to sound entries for all that it must store. So a
// false alarm costs a checkpoint or two, and nothing else.
#pragma once

#include "log/appender.h"

namespace wharf {

// For a flusher that has written the log up to `end`. Notes damage if the file, which has since had `size` bytes, has been
// cut short or overwritten.
void notice_lost_segments(const Log& log, uint64_t size, LogPosition end);
// The same if the file lacks the flush before, as when an earlier copy of it has been written over it.
void notice_lost_flush(const Log& log, LogPosition end);

// For a checkpointer between sweeps. Does what the log needs besides a sweep, and asks for one if that is needed too.
void step_past_damage(const Log& log, Appender& appender, const Deadline& deadline);

}  // namespace wharf
