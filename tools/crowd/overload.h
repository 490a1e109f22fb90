// Whether a crowd that is offered more than it can commit slows down gracefully, and comes back by itself.
#pragma once

#include <string>

namespace bench {

struct Overload {
  int processes = 48;
  int rows = 1'000'000;
  int row_bytes = 200;
  int puts = 1;
  bool exclusive = false;
  bool only_saturates = false;
};

// The workers saturate for `seconds` to warm up, and for as long again. They are then offered a quarter of that rate for as long, twice that rate for as
// long, and a quarter again for four times as long. Requests that are late stay queued.
void run_overload(const Overload& settings, double seconds, const std::string& path);

}  // namespace bench
