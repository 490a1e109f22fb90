// The controller: when a sweep writes, and when commits give way to it.
//
// There is one measure of room: how far the log has got *ahead* of what the sweep is dealing with. A sweep
// that keeps pace ends before that is a window, and delays nobody. One that falls far behind goes at full speed,
// and commits are admitted in step with its progress, the large ones more slowly.
//
// A new page costs the disk fifty times as much as a changed one, so a sweep that only kept to a schedule of pages
// would write in bursts. Its requests are therefore spread over the log's growth too, as thinly as keeps it near
// that schedule. That suits any disk, since the log grows only as fast as the disk allows.
#pragma once

#include <algorithm>

#include "platform/process.h"

namespace wharf {

// In bytes. Disks limit requests as well as bytes, so a small one counts for more than its size.
constexpr uint64_t request_cost(uint64_t bytes) {
  return std::max<uint64_t>(bytes, 64 << 10);
}

// A sweep's last slice that wrote.
struct LastWrite {
  double share_due = 0;  // when it began
  uint64_t cost = 0;
};

// Sizes are bytes of log.
struct Load {
  uint64_t cap = 0;       // what commits can count on
  uint64_t window = 0;    // the backlog that starts a sweep; at most half of the cap
  uint64_t backlog = 0;   // from the horizon to the last record
  uint64_t in_sweep = 0;  // from the horizon to the target; 0 between sweeps
  double swept = 0;       // the share of the sweep's pages that is done
  platform::Nanos sweep_age = 0;
  LastWrite last_write{};
  bool awaited = false;       // someone is waiting for the horizon to rise
  uint64_t record_bytes = 0;  // of the asker's last commit
};

struct Pacing {
  bool due;                  // a sweep is under way, or should begin
  bool write;                // it should go on now, rather than rest
  double share_due;          // of its pages, by the schedule
  platform::Nanos delay;     // of the asker's next commit
  platform::Nanos patience;  // with a checkpointer that shows no progress
};

Pacing pace(const Load& load);
// Whether commits are delayed so much that the sweep should leave out work, though the file then grows for good.
bool is_overloaded(const Pacing& pacing);
// Whether the log has grown so far past the sweep's schedule that perhaps nobody is at it.
bool is_late(const Load& load, const Pacing& pacing);

}  // namespace wharf
