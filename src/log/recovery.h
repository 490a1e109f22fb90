// Finds the committed prefix in a log file that nobody else is using, and indexes it.
//
// Start at the highest horizon that any segment header names, and follow the links: a generation's
// successor is the newest one whose header says that it follows it. Any other claimant is an orphan of an
// earlier crash. The log ends at the first record that is not intact, unless a later record proves that
// this one had been durable; that is damage, and is reported.
#pragma once

#include <map>

#include "log/log.h"

namespace wharf {

// What the segment headers of a log file say.
struct LogSurvey {
  LogSurvey(const platform::File& file, uint32_t segment_bytes, uint64_t database_id, Position floor);

  // Those that were written since the main file was whole up to `floor`.
  std::map<Generation, SegmentHeader> headers;
  std::vector<uint32_t> headerless;  // segments with no intact header
  uint32_t segment_count = 0;
  Generation highest_generation;
  Pair horizon;
};

// Sets the shared positions and fills the index. It syncs what it adopts, and if the log is `writable` first
// rewrites that.
void recover(const Log& log, const LogSurvey& survey, bool writable);

}  // namespace wharf
