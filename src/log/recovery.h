// Rebuilds the shared state from a log file that nobody else is using. It takes two steps, so that the caller
// can refuse the log in between, when nothing has been written.
#pragma once

#include <deque>
#include <vector>

#include "log/log.h"
#include "log/scanner.h"

namespace wharf {

// What a log holds.
struct Replay {
  struct Record {
    LogPosition end;
    uint64_t file_offset;
    std::vector<char> bytes;
  };

  LogPosition horizon{};  // the highest that a segment header or a reset record names
  LogPosition end{};
  RecordTime time = 0;                  // of the last record
  bool ends_with_file = false;          // see LogScanner
  std::vector<SegmentHeader> followed;  // from the horizon's segment to the end's
  std::deque<Record> tail;              // the records that no later one proves durable
};

// Fills the index, and installs the roots that the log names. Damage to the log is Errc::corrupt, and a bad
// block that may hide commits is Errc::io.
Replay replay_log(const Log& log, const LogSurvey& survey);
// Sets the shared positions. It syncs the tail, and if the log is `writable` first writes that again. If a disk that
// has turned read-only will not say whether it has the tail, the inherited position stops before that.
void adopt_log(const Log& log, const LogSurvey& survey, const Replay& replay, bool writable);

}  // namespace wharf
