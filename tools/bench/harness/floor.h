// The floor under a durable commit's wait: that of writers who use no processor time at all, given this
// machine's quickest durable write, one timer and one wake. Those are measured, and fed to a model of group
// commit with Poisson arrivals. It allows for no checkpoint and no fault.
#pragma once

#include <filesystem>

namespace bench {

struct Floor {
  double p50_ms = 0;  // both 0 unless the rate is well below the ideal one
  double p99_ms = 0;
  double ideal_per_s = 0;  // with every writer in every flush
};

// Writes to a nameless file in `directory` for about `seconds`.
Floor measure_floor(const std::filesystem::path& directory, size_t writers, double rate, double seconds);

}  // namespace bench
