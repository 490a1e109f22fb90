// The positions at which an onlooker has snapshots, and whether checkpoints are sure to have kept their versions.
//
// A checkpoint chooses its target, and then looks for locks. An onlooker cannot see that target. But none lies past the end
// of the log, so once it has locked a position it looks where the log ends. Only a checkpoint whose target lies between the
// two can have *overlooked* the lock. As a rule they are equal, and none can.
#pragma once

#include <map>

#include "shared/snapshots.h"

namespace wharf {

// For one thread at a time.
class HeldPositions {
 public:
  explicit HeldPositions(const platform::File& main) : locks_(main) {}

  void hold(LogPosition position);  // any number of times
  void let_go(LogPosition position) noexcept;

  void note_end_of_log(LogPosition end);  // which was found after the last call of `hold`
  // Checkpoints have had targets from `first` to `last`, or may have had.
  void note_targets(LogPosition first, LogPosition last);
  bool was_overlooked(LogPosition position) const;

 private:
  struct Hold {
    uint32_t berth = 0;
    uint32_t count = 0;
    LogPosition end_of_log = last_position;
    LogPosition first_later_target = last_position;
  };

  SnapshotLocks locks_;
  std::map<LogPosition, Hold> holds_;
};

}  // namespace wharf
