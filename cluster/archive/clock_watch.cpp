#include "archive/clock_watch.h"

#include <poll.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <functional>
#include <utility>

#include "archive/clocks.h"

namespace wharf::archive {

ClockWatch::ClockWatch() : thread_(std::bind_front(&ClockWatch::watch, this)) {}

std::vector<int64_t> ClockWatch::take_settings() {
  const std::lock_guard lock(mutex_);
  return std::exchange(settings_, {});
}

void ClockWatch::look() {
  const int64_t setting = read_own_clock().setting();
  const std::lock_guard lock(mutex_);
  if (!is_among(settings_, setting)) settings_.push_back(setting);
}

// The kernel cancels such a timer whenever the clock is set. Where a sandbox gives none, the naps still bound the delay.
void ClockWatch::watch(const std::stop_token& stop) {
  constexpr int nap_milliseconds = 50;
  constexpr itimerspec never{.it_value = {.tv_sec = time_t{1} << 32}};
  pollfd timer{.fd = timerfd_create(CLOCK_REALTIME, TFD_CLOEXEC), .events = POLLIN};
  while (!stop.stop_requested()) {
    timerfd_settime(timer.fd, TFD_TIMER_ABSTIME | TFD_TIMER_CANCEL_ON_SET, &never, nullptr);
    look();
    if (poll(&timer, 1, nap_milliseconds) > 0) look();
  }
  if (timer.fd >= 0) close(timer.fd);
}

}  // namespace wharf::archive
