// Lets a commit with many reads or adds catch up with a log that others keep extending.
//
// The commit works in rounds, outside the serial section. Each deals with what the others changed during
// the one before, until little enough is left to do inside. But checking a change can take longer than making
// it, and then the rounds never shrink. So after a round that did not halve, the commit presses: it holds the
// commit turn while it works, and lets the others in between slices. Longer slices leave them a smaller
// share of the time, and none of them waits for more than a few slices. A round that fits one slice ends with
// the turn in hand, and leaves nothing to do.
//
// The turn is a hint, so validation does not rely on this, and a holder that stops loses it. One that is paused again
// and again would never gain on the others, so each time that it comes back from losing a long slice it asks for
// more patience, up to about that slice's length.
#pragma once

#include "handle/handle.h"

namespace wharf::txn {

class CatchUp {
 public:
  explicit CatchUp(const Deadline& deadline);
  CatchUp(const CatchUp&) = delete;
  CatchUp& operator=(const CatchUp&) = delete;
  ~CatchUp() { let_go(); }

  // Notes a round after which too much was left. False if it shrank too little, and pressing harder cannot
  // help.
  bool fell_short(platform::Nanos round);
  bool pressing() const { return pressure_ != 0; }
  // How many leaves the serial section may look at. It doubles with each round, up to about a slice's work.
  uint64_t budget_leaves() const { return budget_leaves_; }

  // Call it often during a round, with the lane that will commit. It hears interruptions too.
  void pace(Lane& lane);
  // The same inside the serial section, where letting others in would waste the work.
  void keep_turn();
  // Call it before any wait, and before the lane is given up.
  void let_go() noexcept;

 private:
  bool renew_turn();

  const Deadline& deadline_;
  // What the call had left when the round began. Its deadline may seem to pass until the round is discounted.
  platform::Nanos time_left_ = 0;
  uint64_t budget_leaves_;
  uint32_t pressure_ = 0;
  uint32_t pauses_ = 0;  // that cost it a long slice
  platform::Nanos shortest_round_ = Deadline::forever;
  Turn* turn_ = nullptr;  // while it presses
  platform::Nanos slice_ends_at_ = 0;
  Poller poller_;
};

}  // namespace wharf::txn
