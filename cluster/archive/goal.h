// Which commit a restore is asked for.
#pragma once

#include "archive/periods.h"

namespace wharf::archive {

struct Goal {
  enum class Kind {
    latest,
    time,      // the last commit before it
    position,  // the last commit that ends at it or before
    number,
    point,
    token,
  };
  Kind kind = Kind::latest;
  uint64_t value = 0;
  uint64_t tag = 0;  // of a point
};

Goal parse_goal(const std::string& text);

// Errc::invalid_argument if the goal could be any of several commits, and as fail_unreachable if it is none.
struct Found {
  CommitId commit;
  Landmark landmark;
};
Found find_goal(Catalog& catalog, const Goal& goal);

// Throws Errc::not_found, or Errc::corrupt if damage has been seen, and names the nearest moments that can be restored.
// The commit is `found` if only the way to it is missing.
[[noreturn]] void fail_unreachable(Catalog& catalog, const Goal& goal, const std::optional<Found>& found);

}  // namespace wharf::archive
