// Results, and the units they are reported in. MB and GB are powers of ten.
#pragma once

#include <cmath>
#include <cstdint>
#include <nlohmann/json.hpp>

namespace bench {

using Json = nlohmann::ordered_json;

// The quotient to four decimal places, or 0 when there is nothing to divide by.
inline double ratio(auto dividend, auto divisor) {
  if (divisor == 0) return 0;
  return std::round(static_cast<double>(dividend) / static_cast<double>(divisor) * 1e4) / 1e4;
}

inline double to_ms(uint64_t duration_ns) {
  return ratio(duration_ns, 1e6);
}

inline double to_seconds(uint64_t duration_ns) {
  return ratio(duration_ns, 1e9);
}

inline double to_mb(uint64_t bytes) {
  return ratio(bytes, 1e6);
}

inline double per_second(auto count, uint64_t duration_ns) {
  return std::round(ratio(static_cast<double>(count) * 1e10, duration_ns)) / 10;
}

}  // namespace bench
