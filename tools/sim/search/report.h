// The result of a search, or of many added together. It is stored as JSON.
#pragma once

#include <iosfwd>
#include <nlohmann/json.hpp>

#include "world.h"

namespace wharf::sim {

struct Violation {
  uint64_t number = 0;  // the seed, or the case of a sweep
  std::string what;
  std::string replay;
};

struct Report {
  uint64_t runs = 0;
  double core_seconds = 0;
  Counters counters;
  std::vector<Violation> violations;

  void merge(const Report& other);
  std::vector<std::string_view> steps_never_reached() const;
  void print(std::ostream& out, bool with_counters) const;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Violation, number, what, replay)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Report, runs, core_seconds, counters, violations)

}  // namespace wharf::sim
