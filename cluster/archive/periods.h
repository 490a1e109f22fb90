// What can be restored from an archive.
#pragma once

#include "archive/catalog.h"

namespace wharf::archive {

// A commit, and a time at which it was the last.
struct Landmark {
  Point point;
  RecordTime time = 0;
  Position position = 0;  // at which it was the last too, if that is known
};

std::string time_text(RecordTime time);
std::string text_of(const Landmark& landmark);

// Every commit of one history, from the first to the last.
struct Period {
  Landmark first;
  Landmark last;
  std::optional<Point> parts_from{};  // the last commit that it shares with an earlier period
  bool follows_gap = false;

  // No time restores one that began and ended within a millisecond.
  bool has_times() const { return first.time <= last.time; }
};

std::string text_of(const Landmark& edge, const Period& period);

// In the order in which they were written. No commit is in two.
std::vector<Period> periods_in(Catalog& catalog);

// The commits between these two cannot be restored, whether they never reached the archive or were removed from it.
struct Gap {
  Landmark from;
  Landmark to;
};
std::vector<Gap> gaps_between(const std::vector<Period>& periods);

}  // namespace wharf::archive
