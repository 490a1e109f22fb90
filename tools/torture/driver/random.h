#pragma once

#include <cstdint>
#include <initializer_list>
#include <random>

namespace torture {

class Random {
 public:
  // Different lists give unrelated streams.
  explicit Random(std::initializer_list<uint64_t> seeds) {
    for (const uint64_t seed : seeds) engine_.seed(next() ^ seed);
  }

  uint64_t next() {
    const uint64_t high = engine_() >> 32;  // the low bits of this generator are weak
    return high << 32 | engine_() >> 32;
  }
  uint32_t below(uint64_t limit) { return static_cast<uint32_t>(next() % limit); }
  uint32_t between(uint32_t least, uint32_t most) { return least + below(most - least + 1); }
  bool one_in(uint32_t times) { return below(times) == 0; }

 private:
  // Knuth's 64-bit constants. One word of state makes it cheap to copy for each rerun of a transaction.
  std::linear_congruential_engine<uint64_t, 6364136223846793005U, 1442695040888963407U, 0> engine_;
};

}  // namespace torture
