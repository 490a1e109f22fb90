// An onlooker's memory, as attach/file_follower.h fills it. The handle's other threads read it meanwhile, so each step keeps
// the order in which a session changes the same words.
#pragma once

#include "attach/held_positions.h"
#include "files/file_header.h"
#include "log/recovery.h"

namespace wharf {

// For one thread at a time.
class FollowedState {
 public:
  FollowedState(const Log& log, HeldPositions& holds) : log_(log), region_(log.region()), holds_(holds) {}

  LogPoint end() const { return region_->log.indexed.point(); }
  // Of a mark whose root has all that was taken in. False if it is a copy's from another time.
  bool leads_to(const Mark& mark) const;

  void take_in_root(const RootRef& root);  // one that the header names
  // That root has every commit before `position`, and the log before it may be gone.
  void start_at(LogPosition position, const Mark& mark);
  void take_in_closed_node(const ClosedMark& mark);  // after start_at
  // The log before `point` may be gone, and a later record names the root that has its commits.
  void skip_to(LogPoint point);
  // The next record, which lies in that segment. It is uncertain if the disk will not say whether it has it.
  void take_in(ByteSpan record, const SegmentHeader& segment, bool is_certain);
  void finish();  // before a snapshot is taken at the end

  bool has_skipped() const { return has_skipped_; }  // since the last finish

 private:
  void raise_horizon(LogPosition horizon) const;
  void raise_end(LogPoint end) const;
  void leave_cluster(LogPoint end) const;

  const Log& log_;
  const Region& region_;
  HeldPositions& holds_;
  ConfirmedFinder confirmed_;
  LogPosition skipped_to_{};
  bool has_skipped_ = false;
};

}  // namespace wharf
