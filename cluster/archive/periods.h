// What can be restored from an archive.
#pragma once

#include "archive/catalog.h"

namespace wharf::archive {

// A commit, and a time at which it was the last.
struct Landmark {
  Point point;
  RecordTime time = 0;
};

std::string time_text(RecordTime time);
std::string text_of(const Landmark& landmark);

// Every commit of one history, from the first to the last.
struct Period {
  Landmark first;
  Landmark last;
  std::optional<Point> parts_from{};  // the last commit that it shares with an earlier period
};

// In the order in which they were written. No commit is in two.
std::vector<Period> periods_in(Catalog& catalog);

}  // namespace wharf::archive
