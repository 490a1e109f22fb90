#include "commit/throttle.h"

#include <utility>

#include "base/hooks.h"
#include "checkpoint/load.h"
#include "shared/waiter.h"

namespace wharf {
namespace {

using platform::Nanos;

constexpr Nanos nap_max = 4 * platform::millisecond;

}  // namespace

Nanos Throttle::delay() const {
  Load load = current_load(log_);
  load.record_bytes = record_bytes_;
  return pace(load).delay;
}

// A checkpoint that ends meanwhile shortens the wait.
void Throttle::before_commit(const Deadline& deadline, diag::Stopwatch& stopwatch, bool holds_others_up) {
  const bool owes_delay = std::exchange(owes_delay_, false);
  Nanos wanted = owes_delay ? delay() : 0;
  if (!std::exchange(is_retry_, true) && !holds_others_up && deadline.left() > 0 &&
      admission_.enter(wanted == 0)) {
    const diag::InPhase phase(stopwatch, delay() == 0 ? diag::Phase::ordering : diag::Phase::log_room);
    admission_.await(deadline);
    if (owes_delay) wanted = delay();
  }
  if (wanted == 0) return;
  reached("commit.throttled");
  const diag::InPhase phase(stopwatch, diag::Phase::log_room);
  wanted = deadline.nap(wanted);
  const Nanos began = platform::now();
  Waiter waiter(log_.region()->for_checkpoints);
  for (Nanos waited = 0; waited < wanted; waited = platform::now() - began) {
    deadline.check_interrupted(log_.region().path(), "checkpoints to catch up with the log");
    waiter.sleep(nap_max, Deadline(wanted - waited));
    wanted = std::min(wanted, delay());
  }
}

// It keeps its place through a wait for something that more committers would only hold up.
void Throttle::after_try(Retry retry) noexcept {
  if (retry == Retry::none) return admission_.note_ordered();
  if (retry != Retry::displaced && retry != Retry::needs_zeros && retry != Retry::log_full &&
      retry != Retry::exclusive)
    admission_.leave();
}

void Throttle::after_commit(uint64_t record_bytes) {
  owes_delay_ = true;
  is_retry_ = false;
  record_bytes_ = record_bytes;
}

}  // namespace wharf
