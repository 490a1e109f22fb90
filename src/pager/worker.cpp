#include "pager/worker.h"

#include "base/hooks.h"

namespace wharf {
namespace {

constexpr platform::Nanos nap_after_error = 100 * platform::millisecond;

}  // namespace

void Worker::nudge() noexcept {
  for (;;) {
    const uint32_t state = state_.load();
    if (state == nudged || state == stopping) return;
    if (!state_.compare_exchange(state, nudged)) continue;
    if (state == idle) platform::futex_wake(state_);
    if (state != unstarted) return;
    try {
      thread_.emplace([this] { run(); });
    } catch (const std::exception&) {
      state_.store(unstarted);
    }
    return;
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
    std::optional<platform::Nanos> nap = nap_after_error;
    try {
      nap = step_();
    } catch (const std::exception&) {
      reached("worker.error");
    }
    if (!nap) {
      if (state_.compare_exchange(busy, idle)) platform::futex_wait(state_, idle, platform::second);
    } else if (*nap > 0) {
      state_.compare_exchange(nudged, busy);
      if (state = state_.load(); state != stopping) platform::futex_wait(state_, state, *nap);
    }
  }
}

}  // namespace wharf
