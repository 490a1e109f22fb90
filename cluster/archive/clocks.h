// What the archive knows of the clocks that dated its commits, and how old its objects are. Neither trusts a date:
// within one boot, the uptime shows each step of the clock. docs/internals/archive-format.md has the rules.
#pragma once

#include "archive/catalog.h"
#include "log/recorded_clocks.h"

namespace wharf::archive {

ClockReading read_own_clock();

// It runs on only within its boot, and never further than the date does.
Odometer advanced(const Odometer& odometer, const ClockReading& now = read_own_clock());
uint64_t highest_odometer(Catalog& catalog);

// Follows the readings along one history, and stores those at which the boot or its setting changes. The caller stores
// a reading only after it has been followed, so pruning never removes the only sign of a step.
class ClockNotes {
 public:
  explicit ClockNotes(Store& store) : store_(store) {}

  // `last` is the last commit before the reading. The database `is_lone` if no other host could have taken over.
  void follow(const ClockReading& reading, CommitNumber last, bool is_lone);
  // The same for a reading that need not come after the one before, as where the log begins anew.
  void jump_to(const ClockReading& reading, CommitNumber last);
  // For one that another archiver has followed.
  void resume_at(const ClockReading& reading, CommitNumber last);
  void forget() { settings_.clear(); }  // since the place may have been emptied

 private:
  void store(ClockNote note, bool insists, bool has_fallen);

  Store& store_;
  ClockNote last_;
  std::vector<int64_t> settings_;  // of its boot, that are known to be stored
};

// A commit, and the readings between which it was the last.
struct Span {
  RecordedClocks::Span readings() const { return {commit.number, commit.clock(), until}; }

  Moment commit;
  ClockReading until;
};

RecordedClocks recorded_clocks(Catalog& catalog);

}  // namespace wharf::archive
