// A sweep runs a short scenario again and again, with one kind of fault at one step, for every kind and
// every step. Up to the fault each run is the same.
#pragma once

#include <string>
#include <vector>

#include "world.h"

namespace wharf::sim {

class Sweep {
 public:
  static std::vector<std::string> scenario_names();

  // Of one scenario, or of "all".
  explicit Sweep(const std::string& scenario);

  uint64_t cases() const { return cases_; }
  Plan plan(uint64_t number) const;

 private:
  struct Part {
    Plan plan;
    uint64_t cases;
  };
  std::vector<Part> parts_;
  uint64_t cases_ = 0;
};

}  // namespace wharf::sim
