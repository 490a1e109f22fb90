#pragma once

#include <bit>
#include <cstdint>
#include <iterator>
#include <numeric>

namespace wharf::sim {

// SplitMix64. The standard distributions differ between libraries, and a seed must mean the same run
// everywhere.
class Random {
 public:
  explicit Random(uint64_t seed) : state_(seed) {}

  uint64_t next() {
    uint64_t bits = state_ += 0x9E3779B97F4A7C15;
    bits = (bits ^ bits >> 30) * 0xBF58476D1CE4E5B9;
    bits = (bits ^ bits >> 27) * 0x94D049BB133111EB;
    return bits ^ bits >> 31;
  }
  uint64_t below(uint64_t end) { return next() % end; }
  uint64_t between(uint64_t low, uint64_t high) { return low + below(high - low + 1); }
  bool one_in(uint64_t odds) { return odds != 0 && below(odds) == 0; }  // 0 is never

  // Between `low` and `high`, with each order of magnitude about equally likely.
  uint64_t scaled(uint64_t low, uint64_t high) {
    const uint64_t bits = between(std::bit_width(low), std::bit_width(high));
    const uint64_t top = (uint64_t{1} << bits) - 1;
    return between(std::max(low, (top + 1) / 2), std::min(high, top));
  }

  template <class T>
  T pick(std::initializer_list<T> choices) {
    return choices.begin()[below(choices.size())];
  }

  // An index into `weights`, which must not all be zero.
  template <class Weights>
  size_t weighted(const Weights& weights) {
    uint64_t draw = below(std::accumulate(std::begin(weights), std::end(weights), uint64_t{0}));
    size_t index = 0;
    while (draw >= weights[index]) draw -= weights[index++];
    return index;
  }

 private:
  uint64_t state_;
};

}  // namespace wharf::sim
