// What clients were told, checked against the promises. It goes by the values that they wrote, each of which is
// unique, and knows nothing of terms, digests or quorums.
#pragma once

#include <set>

#include "stand_in.h"

namespace wharf::cluster::test {

class Checker {
 public:
  // A reader could see this value as this commit. Each host shows its commits in order.
  void shown(uint64_t number, const std::string& value) {
    if (denied_.contains(value)) throw Violation("commit " + value + " was denied, and then appeared");
    if (number > order_.size()) order_.push_back(value);
    if (!has(number, value)) {
      throw Violation("a confirmed commit was lost: number " + std::to_string(number) + " was " +
                      order_.at(number - 1) + " and is now " + value);
    }
  }

  void told_committed(uint64_t number, const std::string& value) const {
    if (!has(number, value))
      throw Violation("commit " + value + " was acknowledged, and is not in the order");
  }

  void told_never(uint64_t number, const std::string& value) {
    if (has(number, value)) throw Violation("commit " + value + " was denied, and is in the order");
    denied_.insert(value);
  }

  // How many commits anybody has been shown. A fresh read must see as many as there were when it began.
  uint64_t known() const { return order_.size(); }

  // A host that leads the newest term will give every other its own log.
  void leads(const StandIn& engine) const {
    const uint64_t last = known();
    if (last == 0 || (engine.last().number >= last && has(last, engine.value_of(last)))) return;
    throw Violation("a confirmed commit was lost: the new primary lacks number " + std::to_string(last));
  }

  static void read(uint64_t known_at_start, uint64_t seen) {
    if (seen >= known_at_start) return;
    throw Violation("a read was stale: it saw " + std::to_string(seen) + " commits of " +
                    std::to_string(known_at_start));
  }

 private:
  bool has(uint64_t number, const std::string& value) const {
    return number <= order_.size() && order_[number - 1] == value;
  }

  std::vector<std::string> order_;
  std::set<std::string> denied_;
};

}  // namespace wharf::cluster::test
