#include "log/core_pin.h"

#include <utility>

#include "base/hooks.h"

namespace wharf {
namespace {

using platform::Nanos;

constexpr Nanos asking_interval = 2 * platform::second;  // interrupts can be moved
constexpr Nanos awake_after_use = platform::millisecond;
// Another database's flush thread may be there. It never keeps the core for long, so only the sum gives it away.
constexpr Nanos interrupt_max = 40 * platform::microsecond;
constexpr Nanos others_max = awake_after_use / 4;
constexpr Nanos trying_interval = 100 * platform::millisecond;
constexpr Nanos move_max = 50 * platform::millisecond;
constexpr Nanos shunning_interval = 30 * platform::second;

// Returns how much of the time other threads had the core.
Nanos spin_and_time_others(const Spinner& spinner) {
  Nanos others = 0;
  Nanos last = platform::now();
  const auto count = [&] {
    const Nanos before = std::exchange(last, platform::now());
    if (last - before > interrupt_max) others += last - before;
    return false;
  };
  spinner.until(count, awake_after_use);
  return others;
}

}  // namespace

bool CorePin::is_worth_trying() {
  return core_.load() != platform::no_core && platform::now() >= try_at_.load() &&
         Spinner(spin_).is_allowed();
}

void CorePin::find_core() {
  if (const Nanos now = platform::now(); now >= ask_at_) {
    ask_at_ = now + asking_interval;
    unpin();
    core_.store(log_.interrupt_core());
  }
}

void CorePin::keep() {
  platform::drop_precedence();
  find_core();
  if (!is_worth_trying()) return leave();
  in_use_.store(1);
  if (!companion_.try_nudge()) core_.store(platform::no_core);
  if (is_free_.load() == 0) return leave();
  take();
}

void CorePin::follow() {
  platform::drop_precedence();
  find_core();
  is_free_.load() != 0 && is_worth_trying() ? take() : unpin();
}

void CorePin::hold() {
  platform::take_precedence();  // first, or the move would wait out a rival's time slice
  find_core();
  take_unless_owned();
}

// A real-time thread may own that core, and the move then lasts until it lets us run.
void CorePin::take_unless_owned() {
  if (is_taken_ || core_.load() == platform::no_core) return;
  const Nanos began = platform::now();
  take();
  if (is_taken_ && platform::now() - began < move_max) return;
  unpin();
  core_.store(platform::no_core);
  ask_at_ = began + shunning_interval;
}

void CorePin::take() {
  if (is_taken_) return;
  is_taken_ = platform::bind_to_core(core_.load());
  reached("flush.takes_core_pin");
}

void CorePin::leave() noexcept {
  platform::drop_precedence();
  unpin();
}

void CorePin::unpin() noexcept {
  if (std::exchange(is_taken_, false)) platform::unbind();
}

bool CorePin::visit() {
  if (is_worth_trying()) {
    if (platform::bind_to_core(core_.load())) return platform::lower_priority(), true;
    core_.store(platform::no_core);
  }
  end_visit();
  return false;
}

// Were the process killed, a thread that is still bound might free all its memory on that core.
void CorePin::end_visit() noexcept {
  is_free_.store(0);
  platform::unbind();
}

// These two do nothing but yield, so the flush thread has the core back as soon as it wakes.
void CorePin::keep_awake_until(const std::function<bool()>& is_done) {
  const Spinner spinner(spin_);
  const Nanos began = platform::now();
  spinner.until(is_done, awake_after_use / 2);
  is_free_.store(platform::now() - began < awake_after_use && is_worth_trying() ? 1 : 0);
}

std::optional<Nanos> CorePin::keep_awake() {
  if (!in_use_.compare_exchange(1, 0)) return end_visit(), std::nullopt;
  if (!visit()) return std::nullopt;
  const bool is_shared = spin_and_time_others(Spinner(spin_)) > others_max && is_free_.load() == 0;
  if (is_shared) try_at_.store(platform::now() + trying_interval);
  is_free_.store(is_worth_trying() ? 1 : 0);
  return 0;
}

}  // namespace wharf
