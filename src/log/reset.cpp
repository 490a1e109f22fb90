#include "log/reset.h"

#include "base/hooks.h"
#include "log/appender.h"
#include "shared/waiter.h"

namespace wharf {

void Reset::aim_at(LogPosition target) const {
  // Otherwise a power cut could leave a page in the main file with a change that the log has lost.
  PROTOCOL(region_, target <= region_->flush.durable.load());
  state_.target.raise(target);
}

bool Reset::raise(LogPosition horizon) const {
  PROTOCOL(region_, horizon <= target());
  if (!state_.horizon.raise(horizon)) return false;
  reached("checkpoint.after_reset");
  Waiter::wake_all(region_->for_checkpoints);
  check_order();
  return true;
}

void Reset::note_durable(LogPosition horizon) const {
  PROTOCOL(region_, horizon <= horizon_position());
  state_.reusable_below.raise(generation_of(horizon));
}

// It flushes first: an opening that names the horizon may be ordered already, which would spare the reserve.
bool Reset::force_reuse(Appender& appender, const Deadline& deadline) const {
  const auto waiting = [&] { return generation_of(horizon_position()) > reusable_below(); };
  if (!waiting()) return false;
  const LogPosition head = region_->log.head.key();
  appender.await_durable(head, deadline);
  if (waiting()) appender.leave_generation(generation_of(head), Room::reserve, deadline);
  return true;
}

bool Reset::note_flaw(LogPosition position) const {
  region_->checkpoint.sweep.awaited.raise(position);
  return state_.flawed.raise(generation_of(position));
}

void Reset::recover(LogPosition horizon, LogPosition end) const {
  state_.horizon.store(horizon);
  state_.target.store(end);
}

// Each only grows, so reading them lowest first cannot make a true order look false.
void Reset::check_order() const {
  const std::array positions = {horizon_position(), target(), region_->flush.durable.load(),
                                region_->log.indexed.load(), region_->log.head.key()};
  PROTOCOL(region_, std::ranges::is_sorted(positions));
}

}  // namespace wharf
