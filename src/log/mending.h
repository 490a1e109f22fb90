// What a recovery writes to the log, so that every record which it is about to serve is durable in both copies.
#pragma once

#include "log/recovery.h"

namespace wharf {

// Visits the needed records before `until`, each with what is known of its other copy. False if one has no sound copy.
bool compare_copies(const Log& log, const Replay& replay, LogPosition until,
                    const SegmentReader::Visit& visit);

// Writes each bad copy from the good one, and both copies of a tail that no note covers. It syncs one copy before it writes the other, so
// that a power cut never finds both in flight. False if only one copy may have been stored, and throws if the tail has none.
[[nodiscard]] bool mend_log(const Log& log, const Replay& replay);

// Then, for the segments that it does not need. If the disk had garbage at the start of one copy, and the other went bad later, the
// segment would pass for a lost generation. False if that may still be so.
[[nodiscard]] bool mend_free_starts(const Log& log, const Replay& replay, uint32_t segment_count);

// For an onlooker, which may not write: asks the disk whether it has the tail, and throws if it has not. False if nobody can
// tell any more. Where ext4 has turned read-only, blocks that read rightly may be zeros once it is mended.
[[nodiscard]] bool confirm_tail(const platform::File& file, uint32_t segment_bytes, const Replay& replay);

}  // namespace wharf
