// Rows and filler, drawn cheaply enough not to show in the figures.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <cstring>
#include <numeric>
#include <span>
#include <string_view>

#include "support/random.h"

namespace bench {

using wharf::test::golden_step;
using wharf::test::mix;
using wharf::test::Random;

// Builds are compared with each other, so a seed must give the same rows, arrivals and faults in all of them.
// That fixes how a stream is seeded, and that a draw is scaled to its range where Random::below would divide.
inline Random stream_for(uint64_t seed) {
  return Random(mix(seed));
}
inline uint64_t draw_below(Random& random, uint64_t end) {
  return static_cast<uint64_t>(__uint128_t{random.next()} * end >> 64);
}

// Filler is a function of its seed, so a reader can check every byte. It does not compress, and costs
// one multiplication a word, so that checking it does not hide an engine's speed.
inline uint64_t filler_word(uint64_t mixed_seed, size_t offset) {
  const uint64_t word = mixed_seed + offset * golden_step;
  const __uint128_t product = __uint128_t{word} * (word ^ 0xD1B54A32D192ED03);
  return static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64);
}

inline void write_filler(uint64_t seed, std::span<char> bytes) {
  seed = mix(seed);
  size_t offset = 0;
  for (; offset + 8 <= bytes.size(); offset += 8) {
    const uint64_t word = filler_word(seed, offset);
    std::memcpy(&bytes[offset], &word, 8);
  }
  for (uint64_t rest = filler_word(seed, offset); offset < bytes.size(); rest >>= 8) {
    bytes[offset++] = static_cast<char>(rest);
  }
}

inline bool is_filler(uint64_t seed, std::string_view bytes) {
  seed = mix(seed);
  uint64_t difference = 0;
  size_t offset = 0;
  for (uint64_t word = 0; offset + 8 <= bytes.size(); offset += 8) {
    std::memcpy(&word, &bytes[offset], 8);
    difference |= word ^ filler_word(seed, offset);
  }
  for (uint64_t rest = filler_word(seed, offset); offset < bytes.size(); rest >>= 8) {
    difference |= static_cast<uint8_t>(bytes[offset++]) ^ static_cast<uint8_t>(rest);
  }
  return difference == 0;
}

// Draws rows of a table by Zipf's law, exactly and in constant time: it inverts the integral of the
// weight curve and rejects the slivers where curve and steps differ (Hörmann and Derflinger's method).
class Zipf {
 public:
  static constexpr double exponent = 0.99;

  explicit Zipf(uint64_t rows)
      : rows_(rows),
        stride_(static_cast<uint64_t>(static_cast<double>(rows) * 0.6180339887)),
        area_begin_(area(1.5) - 1),
        area_end_(area(static_cast<double>(rows) + 0.5)),
        always_accepted_(2 - area_inverse(area(2.5) - weight(2))) {
    while (std::gcd(stride_, rows_) != 1) ++stride_;
  }

  uint64_t draw(Random& random) const {
    while (true) {
      const double point = area_begin_ + random.fraction() * (area_end_ - area_begin_);
      const double place = area_inverse(point);
      const double rank = std::clamp(std::round(place), 1.0, static_cast<double>(rows_));
      if (rank - place <= always_accepted_ || point >= area(rank + 0.5) - weight(rank)) {
        return row_of_rank(static_cast<uint64_t>(rank) - 1);
      }
    }
  }

  // Rank 0 is the hottest. A stride coprime to the size spreads the ranks and maps no two to one row.
  uint64_t row_of_rank(uint64_t rank) const { return (rank + 1) * stride_ % rows_; }

 private:
  static double weight(double rank) { return std::pow(rank, -exponent); }
  static double area(double rank) { return std::pow(rank, 1 - exponent) / (1 - exponent); }
  static double area_inverse(double value) { return std::pow(value * (1 - exponent), 1 / (1 - exponent)); }

  uint64_t rows_;
  uint64_t stride_;
  double area_begin_;
  double area_end_;
  double always_accepted_;
};

}  // namespace bench
