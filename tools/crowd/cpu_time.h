#pragma once

#include <ctime>
#include <list>

#include "harness/clock.h"
#include "support/process.h"

namespace bench {

// What those that are still running have used.
inline uint64_t cpu_ns(const std::list<wharf::test::Process>& processes) {
  uint64_t sum = 0;
  for (const wharf::test::Process& process : processes) {
    if (clockid_t clock{}; clock_getcpuclockid(process.id(), &clock) == 0) sum += now_ns(clock);
  }
  return sum;
}

}  // namespace bench
