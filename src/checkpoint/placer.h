// Stores whole groups of new pages in the main file as images, so that they never pass through the log.
//
// The caller must own every page of such a group, through a commit that is ordered, until `place` has returned. Nobody
// else then writes those pages, and nothing leads to them. The images go in by an ordinary step (checkpoint_step.h), so a placer
// that is killed, or that wakes late, leaves nothing to undo. The commit that first leads to the pages follows that step's
// record in the log, and so is never durable without them.
//
// A group that has had pages before is *replaced*, but only once the horizon and every snapshot have passed the commit
// that gave it to the caller. Before that, a reader or a salvage may need the old pages, and the log may hold changes that
// would be applied to the new ones.
//
// A node of a cluster places nothing, since its standbys and its archive get only what is in its log.
#pragma once

#include "checkpoint/log_keeper.h"

namespace wharf {

struct NewImage {
  uint32_t group = 0;
  Buffer pages;  // all of the group's
  Part part;     // with no place
  bool replaces = false;
  bool is_placed = false;

  // Once the bodies are in `pages`. The commit that gave the caller the last of them ends at `owned_from`.
  void seal(const Grid& grid, LogPosition owned_from);
};

// For one thread at a time. Whatever it leaves unplaced, also by an exception, the caller sends through the log.
class Placer {
 public:
  static bool may_place(const Region& region);

  Placer(const Log& log, const FileSet& files, Marks& marks, LogKeeper& keeper, platform::Nanos timeout);

  // Call it first. If only a checkpoint would let the images be placed, it makes one, unless that has more to store than
  // the log would be spared. The caller owns `bytes_to_come` more.
  void prepare(std::span<NewImage> images, uint64_t bytes_to_come, const Deadline& deadline);
  // It waits only briefly for other processes, and never asks whether the program is interrupted.
  void place(std::span<NewImage> images);
  // Call it after the last images. The pages before the first group and after the last, which make one group on average, have
  // gone into the log. A backlog of such pages is the placers' own to clear, or they would log all while its sweep is due.
  void note_logged_ends() const;

 private:
  bool has_group_of(PageId id);
  bool can_make_step() const;
  bool take_turn();
  void make_step(std::span<NewImage*> images);

  const Log& log_;
  const Region& region_;
  LogKeeper& keeper_;
  platform::Nanos timeout_;
  OwnSlot slot_;
  Appender appender_;
  StepTools tools_;
};

}  // namespace wharf
