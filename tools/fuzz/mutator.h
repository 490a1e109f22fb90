// Seeded changes to bytes, of the kinds that upset parsers.
#pragma once

#include <random>
#include <string>

#include "base/bytes.h"

namespace wharf::fuzz {

class Mutator {
 public:
  explicit Mutator(uint64_t seed) : random_(seed) {}

  uint64_t below(uint64_t bound) { return random_() % bound; }
  bool one_in(uint64_t odds) { return below(odds) == 0; }

  // Makes a few changes in place, more often near the start, where headers are.
  void change(MutableBytes bytes);
  // The same, and may insert, remove or cut off bytes too.
  void rewrite(std::string& text);

 private:
  std::mt19937_64 random_;
};

}  // namespace wharf::fuzz
