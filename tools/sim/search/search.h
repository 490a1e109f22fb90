// Runs numbered plans in worker processes. A worker may crash, which is a violation too, and is replaced
// from time to time because simulated kills leave its heap full of garbage.
#pragma once

#include "search/report.h"

namespace wharf::sim {

struct Search {
  std::function<Plan(uint64_t number)> plan;
  std::string replay;  // the command that runs one number, without the number
  Settings settings;

  // The numbers first, first + stride, ... up to and including last.
  uint64_t first = 0;
  uint64_t last = 0;
  uint64_t stride = 1;

  unsigned jobs = 1;
  double seconds = 0;  // no run starts after this long; 0 is no limit
  uint64_t violations_max = 1;
};

Report search(const Search& search);

}  // namespace wharf::sim
