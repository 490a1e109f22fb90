#pragma once

#include <array>
#include <cstdint>

#include "harness/figures.h"
#include "harness/shared_memory.h"

namespace bench {

// Durations, to within 1.6%. One process records; any may read.
class Histogram {
 public:
  static Histogram sum(std::span<const Histogram> parts);

  void record(uint64_t duration_ns);
  void add(const Histogram& other);
  // What was recorded after `earlier`, which is a copy of this histogram.
  Histogram since(const Histogram& earlier) const;

  uint64_t count() const { return count_.get(); }
  uint64_t max_ns() const { return max_ns_.get(); }
  // Rounded up, so never better than the truth.
  uint64_t quantile_ns(double quantile) const;
  Json figures() const;

 private:
  static constexpr unsigned step_bits = 6;       // each doubling is cut into 64 steps
  static constexpr unsigned duration_bits = 44;  // almost five hours
  static constexpr size_t bucket_count = (duration_bits - step_bits + 1) << step_bits;

  static size_t bucket_of(uint64_t duration_ns);
  static uint64_t longest_in(size_t bucket);

  Cell<> count_;
  Cell<> max_ns_;
  std::array<Cell<>, bucket_count> buckets_;
};

}  // namespace bench
