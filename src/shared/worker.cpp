#include "shared/worker.h"

#include <mutex>

#include "base/hooks.h"

namespace wharf {
namespace {

constexpr platform::Nanos nap_after_error = 100 * platform::millisecond;
constexpr platform::Nanos stand_in_max = 50 * platform::millisecond;  // it holds up the application's call

}  // namespace

void Worker::raise_or_stand_in(State wanted) noexcept {
  if (!raise_to(wanted)) stand_in();
}

bool Worker::raise_to(State wanted) noexcept {
  for (;;) {
    const uint32_t state = state_.load();
    if (state >= wanted) return true;
    if (!state_.compare_exchange(state, wanted)) continue;
    if (state == idle || wanted == woken) platform::futex_wake(state_);
    if (state != unstarted) return true;
    try {
      const std::lock_guard lock(thread_mutex_);
      thread_.emplace(
          [this] { liveness_futexes_ != nullptr ? liveness_futexes_->carry([this] { run(); }) : run(); });
      return true;
    } catch (const std::exception& error) {
      errors_.record("thread.start", error.what());
      // Before the work, which therefore covers every nudge that found this one under way and left.
      state_.store(unstarted);
    }
    return false;
  }
}

void Worker::wake_if_started() noexcept {
  for (uint32_t state = state_.load(); state != unstarted && state < woken; state = state_.load()) {
    if (state_.compare_exchange(state, woken)) return void(platform::futex_wake(state_));
  }
}

// It stops where the thread would sleep. What is left then waits for the next nudge.
void Worker::stand_in() noexcept {
  reached("worker.stand_in");
  const platform::Nanos until = platform::now() + stand_in_max;
  while (step() == 0 && platform::now() < until) {
  }
}

std::optional<platform::Nanos> Worker::step() noexcept {
  const std::lock_guard lock(step_mutex_);
  try {
    return step_();
  } catch (const std::exception& error) {
    errors_.record(name_, error.what());
    reached("worker.error");
    return nap_after_error;
  }
}

void Worker::stop() noexcept {
  state_.store(stopping);
  if (thread_) platform::futex_wake(state_);
  thread_.reset();
}

void Worker::run() {
  for (uint32_t state = state_.load(); state != stopping; state = state_.load()) {
    if (!state_.compare_exchange(state, busy)) continue;
    const std::optional<platform::Nanos> nap = step();
    if (!nap) {
      if (state == idle && platform::main_thread_has_ended() && state_.compare_exchange(busy, unstarted))
        return reached("worker.ends");
      if (state_.compare_exchange(busy, idle)) platform::futex_wait(state_, idle, platform::second);
    } else if (*nap > 0) {
      state_.compare_exchange(nudged, busy);
      if (state = state_.load(); state < woken) platform::futex_rest(state_, state, *nap);
    }
  }
}

}  // namespace wharf
