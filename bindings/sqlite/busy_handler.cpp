#include "sqlite/busy_handler.h"

#include <utility>

#include "common/at_exit.h"
#include "sqlite/cluster_wait.h"
#include "sqlite/ruby.h"
#include "sqlite/wait_limit.h"

namespace wharf::sqlite {
namespace {

using namespace std::chrono_literals;

constexpr auto wait_min = 15ms;  // SQLite's first sleeps are so short that each would be a needless waking
constexpr auto wait_between_own_sleeps = 1ms;

thread_local std::chrono::nanoseconds* skipped = nullptr;

// It may switch to another fiber, whose calls must find nothing of this one's on the thread.
bool call_programs(const BusyHandler& handler) {
  const OutsideCalls outside;
  ClusterWait* const wait = ClusterWait::exchange_current(nullptr);
  WaitLimit* const limit = WaitLimit::exchange_current(nullptr);
  const bool goes_on = call_putting_off_jumps(handler.function, handler.argument) != 0;
  ClusterWait::exchange_current(wait);
  WaitLimit::exchange_current(limit);
  return goes_on;
}

}  // namespace

void BusyHandler::set(void* const* given) {
  function = reinterpret_cast<int (*)(void*)>(given[0]);
  argument = given[1];
}

std::chrono::nanoseconds BusyHandler::more_time() const {
  if (time_before_exit() == 0ns) return 0ns;
  if (is_programs != nullptr && is_programs(argument) != 0)
    return call_programs(*this) ? wait_between_own_sleeps : 0ns;
  std::chrono::nanoseconds time{};
  std::chrono::nanoseconds* const outer = std::exchange(skipped, &time);
  for (auto before = time; time < wait_min && function != nullptr && function(argument) != 0; before = time) {
    if (time != before) continue;
    time += wait_between_own_sleeps;
    break;
  }
  skipped = outer;
  return time;
}

// A handler that has given up, or that sleeps by itself, grants less than `wait_min`.
std::optional<std::chrono::nanoseconds> BusyHandler::charge(std::chrono::nanoseconds waited) const {
  std::chrono::nanoseconds taken{};
  while (waited - taken >= wait_min) {
    const std::chrono::nanoseconds granted = more_time();
    if (granted == 0ns) return std::nullopt;
    if (granted < wait_min) return waited;
    taken += granted;
  }
  return taken;
}

bool BusyHandler::skips_sleep(int microseconds) {
  if (skipped != nullptr) *skipped += std::chrono::microseconds(microseconds);
  return skipped != nullptr;
}

}  // namespace wharf::sqlite
