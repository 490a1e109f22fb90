// How an *onlooker* keeps up with the writers. That is a read-only handle which cannot write the files, and so has no part in
// their session. Its Region is its own memory, and holds what it last found in the files (attach/file_follower.h).
//
// So the rule that readers copy and then check has one more step there. A block or a segment may have been reused though
// that memory does not say so yet. Every such read fails a seal, and is damage only if it still fails after catching up.
#pragma once

#include "base/position.h"

namespace wharf {

// Thread-safe.
class Lookout {
 public:
  struct Sight {
    LogPoint point;
    LogPoint history_end;  // the last commit before it, and where that commit's epoch ends
    // The session was shut, or a quorum's host has commits of which the log does not yet say whether they are confirmed.
    bool may_be_behind = false;
  };

  virtual ~Lookout() = default;

  // Takes in every commit and root that was durable before the call.
  virtual void catch_up() = 0;
  // The same, for a reader that has its snapshot. Commits that the disk has failed to store are then no error.
  virtual void catch_up_with_roots() = 0;
  virtual bool has_session() const = 0;  // whether any handle that can write may have the database open
  // For a commit that it has taken in: whether the session's snapshots may still lack that. See Published.
  virtual bool is_ahead_of_session(CommitNumber commit) = 0;
  // A closed file has a lower position while a session has it open. This gives that for the higher, and leaves any other.
  virtual LogPosition as_seen_now(LogPosition position) = 0;

  // These have checkpoints keep the versions that a snapshot sees, until let_go. The first catches up, and holds the
  // confirmed position. The second is false if a checkpoint is known to have passed the position.
  virtual Sight hold_newest() = 0;
  virtual bool try_hold(LogPosition position) = 0;
  virtual void let_go(LogPosition position) noexcept = 0;
  // Whether a checkpoint may have begun before that position was held, and have passed it. `target` is that of the root
  // which is being read.
  virtual bool was_overlooked(LogPosition position, LogPosition target) = 0;
};

}  // namespace wharf
