#include "sqlite/busy_handler.h"

#include <utility>

#include "common/at_exit.h"

namespace wharf::sqlite {
namespace {

using namespace std::chrono_literals;

constexpr auto wait_min = 15ms;  // SQLite's first sleeps are so short that each would be a needless waking
constexpr auto wait_between_own_sleeps = 1ms;

thread_local std::chrono::nanoseconds* skipped = nullptr;

}  // namespace

std::chrono::nanoseconds BusyHandler::more_time() const {
  if (time_before_exit() == 0ns) return 0ns;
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
