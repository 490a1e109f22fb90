#include "checkpoint/pacer.h"

#include <cmath>

namespace wharf {
namespace {

using platform::Nanos;

constexpr double hurry_max = 4;
constexpr double easy_burst_pages = 4;
constexpr double regrowth = 1.03;  // of the window, for each burst that was not slow
constexpr Nanos tick = 250 * platform::microsecond;
constexpr Nanos slow_burst = 900 * platform::microsecond;
constexpr double wait_with_equal_rest = 2 * platform::millisecond;
constexpr double rest_max = 80 * platform::millisecond;  // less than others wait before taking over

constexpr double gentle_pressure = 0.45;
// From this pressure on there are no rests, and others soon take over from a checkpointer that is held up.
constexpr double high_pressure = 0.5;
constexpr Nanos easy_patience = 100 * platform::millisecond;
constexpr Nanos pressed_patience = 20 * platform::millisecond;

double share_of_cap(const Log& log, LogPosition begin, LogPosition end) {
  const SessionHeader& header = log.region().header();
  return static_cast<double>(log.distance(begin, end)) / header.segments_cap / header.segment_bytes;
}

// From 0 to 1. It rises gently at first, so that a slow disk is asked for a little more long before it has to
// give all that it can.
double backlog_pressure(const Log& log) {
  const double backlog = backlog_share(log);
  const auto part = [&](double from, double to) {
    return std::clamp((backlog - from) / (to - from), 0.0, 1.0);
  };
  return gentle_pressure * part(backlog_shares.intended, backlog_shares.pressed) +
         (1 - gentle_pressure) * part(backlog_shares.pressed, backlog_shares.all_slowed);
}

}  // namespace

double backlog_share(const Log& log) {
  return share_of_cap(log, log.reset().horizon_position(), log.region()->flush.durable.load());
}

Nanos checkpoint_patience(const Log& log) {
  return backlog_pressure(log) < high_pressure ? easy_patience : pressed_patience;
}

// How far the log may grow during this checkpoint, as a share of the cap. A slice gets the most that still
// lets each slice, in its turn, be written before its backlog passes the intended one. Any other plan gets
// twice what it frees, so that under steady load the next backlog is long enough to go by slice.
double CheckpointPacer::allowed_growth(const CheckpointPlan& plan) const {
  constexpr double turns = slice_count + 1;
  if (!plan.slice) return 2 * share_of_cap(log_, plan.horizon, plan.next_horizon);
  double allowed = backlog_shares.intended / turns;
  int turn = 0;
  for (const LogPosition begin : slice_backlogs(log_.region(), plan.horizon)) {
    allowed = std::min(allowed, (backlog_shares.intended - share_of_cap(log_, begin, plan.target)) / ++turn);
  }
  return std::max(allowed, backlog_shares.intended / turns / 2);
}

void CheckpointPacer::begin(const CheckpointPlan& plan, size_t pages) {
  pages_per_share_ = static_cast<double>(pages) / allowed_growth(plan);
  paced_to_ = plan.target;
}

size_t CheckpointPacer::next_burst() {
  constexpr auto most = static_cast<double>(burst_pages_max);
  const LogPosition durable = log_.region()->flush.durable.load();
  pressure_ = backlog_pressure(log_);
  const double growth = share_of_cap(log_, std::exchange(paced_to_, durable), durable);
  pages_due_ += pressure_ == 1 ? 2 * most : pages_per_share_ * growth * std::pow(hurry_max, pressure_);

  const double smallest_window = std::pow(most, pressure_ * pressure_);
  window_ = std::clamp(window_, smallest_window, std::min(most, easy_burst_pages * smallest_window));
  const auto burst = static_cast<size_t>(std::clamp(pages_due_, 1.0, window_));
  pages_due_ = std::clamp(pages_due_ - static_cast<double>(burst), 0.0, 4 * most);
  return burst;
}

// Commits queue while a burst has the disk, and then need it to catch up. So a longer wait earns more rest.
Nanos CheckpointPacer::rest_after(Nanos waited) {
  if (waited > slow_burst) {
    window_ /= 2;
    const double rest = std::min(rest_max, std::pow(static_cast<double>(waited), 2) / wait_with_equal_rest);
    return static_cast<Nanos>(rest * std::max(0.0, 1 - pressure_ / high_pressure));
  }
  window_ *= regrowth;
  return pages_due_ >= window_ ? 0 : tick;
}

}  // namespace wharf
