// The rule by which the archive and the feed tell whether a time means one commit. It trusts no date: within one boot,
// the uptime shows each step of the clock. docs/internals/archive-format.md ("Clocks") states it.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "base/interval.h"
#include "base/position.h"
#include "log/clock.h"

namespace wharf {

// No clock that showed an earlier date than 2020 was right.
inline constexpr int64_t right_setting_min = 1'577'836'800'000;

constexpr bool may_be_right(int64_t setting, RecordTime time) {
  return setting >= right_setting_min || time < right_setting_min;
}

// Whether one of the settings is less than a step away from that one.
bool is_among(std::span<const int64_t> settings, int64_t setting);

// For a `moment` of the reading's boot. Under the reading's own setting it goes by the dates, which are exact.
bool is_before(const ClockReading& reading, const ClockReading& moment);

class RecordedClocks {
 public:
  // One is needed for each setting of a boot, and for both sides of each change of boot.
  struct Note {
    ClockReading clock;
    CommitNumber commit = 0;  // the last before it
    bool begins_run = false;  // the reading before it was another boot's
  };
  // A commit, and the readings between which it was the last.
  struct Span {
    CommitNumber commit = 0;
    ClockReading from;
    ClockReading until;
  };

  explicit RecordedClocks(std::vector<Note> notes);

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
    Interval uptimes;
    Interval numbers;  // `low` is among them
  };
  std::vector<const Run*> rivals_of(CommitNumber commit, Interval times) const;

  std::vector<Note> notes_;
  std::map<uint64_t, std::vector<int64_t>> settings_;  // by their boots, in rising order
  std::vector<Run> runs_;
};

}  // namespace wharf
