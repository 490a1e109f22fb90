// Upgrades from formats 1 and 2, beside the modelled database.
//
// The inputs are files that an older release wrote (tests/fixtures). Clients open a few copies of them, read-only
// or not, and each must find every old row, every visit that was acknowledged, and no position going back.
#pragma once

#include <string>
#include <vector>

#include "wharf/wharf.h"

namespace wharf::sim {

class World;

class Upgrades {
 public:
  explicit Upgrades(World& world) : world_(world) {}

  void visit(bool read_only);
  // With no more faults and nobody else at work: each opens, and no old file is left.
  void check_last_state();

 private:
  struct Copy {
    std::string path;
    bool crashed = false;
    int64_t visits_tried = 0;
    int64_t visits_seen = 0;  // by a snapshot, or acknowledged
    Position position_seen = 0;
  };

  void add_copy();
  void open_and_check(Copy& copy, bool read_only);

  World& world_;
  std::vector<Copy> copies_;
};

}  // namespace wharf::sim
