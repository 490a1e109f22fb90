// What the archive knows of the clocks that dated its commits, and how old its objects are. Neither trusts a date:
// within one boot, the uptime shows each step of the clock. docs/internals/archive-format.md has the rules.
#pragma once

#include "archive/catalog.h"

namespace wharf::archive {

ClockReading read_own_clock();

// For a `moment` of the reading's boot. Under the reading's own setting it goes by the dates, which are exact.
bool is_before(const ClockReading& reading, const ClockReading& moment);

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
  Moment commit;
  ClockReading until;
};

class RecordedClocks {
 public:
  explicit RecordedClocks(Catalog& catalog);

  // For a time that lies in the span by the dates: the moments outside it that the time could also mean.
  // Nullopt if the span has no uptimes.
  std::optional<std::vector<Uptime>> other_meanings(RecordTime time, Span span) const;
  std::span<const int64_t> settings_of(uint64_t boot) const;

  // For pruning. No commit that may have been made at `time` or later has an earlier date than this.
  RecordTime earliest_date_since(RecordTime time) const;
  // The earliest commit that may have been the last during the span, if that ends in another boot.
  CommitNumber earliest_commit_in(const Span& span) const;

 private:
  // The readings of one boot, from when it began to date the commits until another took over.
  struct Run {
    uint64_t boot;
    Range uptimes;
    Range numbers;  // `low` is among them
  };
  std::vector<const Run*> rivals_of(CommitNumber commit, Range times) const;

  std::vector<ClockNote> notes_;
  std::map<uint64_t, std::vector<int64_t>> settings_;  // by their boots, in rising order
  std::vector<Run> runs_;
};

}  // namespace wharf::archive
