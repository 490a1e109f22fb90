// The numbers above `low`, up to and with `high`.
#pragma once

#include <algorithm>
#include <cstdint>

namespace wharf {

struct Interval {
  uint64_t low = 0;
  uint64_t high = 0;

  bool has(uint64_t value) const { return low < value && value <= high; }
  void widen(uint64_t value) { *this = {std::min(low, value), std::max(high, value)}; }
};

}  // namespace wharf
