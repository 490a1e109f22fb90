// Time as nanoseconds of the monotonic clock, which all processes of one host share.
#pragma once

#include <cerrno>
#include <cstdint>
#include <ctime>

namespace bench {

inline constexpr uint64_t millisecond_ns = 1'000'000;
inline constexpr uint64_t second_ns = 1'000'000'000;
inline constexpr uint64_t never_ns = UINT64_MAX;

inline uint64_t now_ns(clockid_t clock = CLOCK_MONOTONIC) {
  timespec time{};
  clock_gettime(clock, &time);
  return time.tv_sec * second_ns + time.tv_nsec;
}

inline void sleep_until(uint64_t time_ns) {
  const timespec time{static_cast<time_t>(time_ns / second_ns), static_cast<long>(time_ns % second_ns)};
  while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &time, nullptr) == EINTR) continue;
}

inline void sleep_for(uint64_t duration_ns) {
  sleep_until(now_ns() + duration_ns);
}

inline uint64_t from_seconds(double seconds) {
  return static_cast<uint64_t>(seconds * 1e9);
}

}  // namespace bench
