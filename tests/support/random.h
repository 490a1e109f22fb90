// The seeded randomness of the tests and the tools. The simulator's seeds, and the benchmarks' data on disk,
// depend on these exact values.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>
#include <iterator>
#include <numeric>
#include <string>

namespace wharf::test {

inline constexpr uint64_t golden_step = 0x9E3779B97F4A7C15;

// A bijection whose output looks unrelated to its input.
constexpr uint64_t mix(uint64_t word) {
  word = (word ^ word >> 30) * 0xBF58476D1CE4E5B9;
  word = (word ^ word >> 27) * 0x94D049BB133111EB;
  return word ^ word >> 31;
}

// One seed from several numbers. Different lists give unrelated seeds.
constexpr uint64_t mix(uint64_t first, uint64_t second, auto... rest) {
  const uint64_t both = mix(mix(first + golden_step) + second);
  if constexpr (sizeof...(rest) == 0) {
    return both;
  } else {
    return mix(both, rest...);
  }
}

// SplitMix64. The standard distributions differ between libraries, and a seed must mean the same run
// everywhere.
class Random {
 public:
  explicit Random(uint64_t seed) : state_(seed) {}

  uint64_t next() { return mix(state_ += golden_step); }
  double fraction() { return static_cast<double>(next() >> 11) * 0x1p-53; }  // in [0, 1)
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

  std::string bytes(size_t size) {
    std::string result(size, '\0');
    for (size_t offset = 0; offset < size; offset += sizeof(uint64_t)) {
      const uint64_t word = next();
      std::memcpy(&result[offset], &word, std::min(sizeof word, size - offset));
    }
    return result;
  }

 private:
  uint64_t state_;
};

}  // namespace wharf::test
