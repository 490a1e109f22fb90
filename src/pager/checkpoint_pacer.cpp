#include "pager/checkpoint_pacer.h"

#include <cmath>
#include <cstdlib>

namespace wharf {
namespace {

using platform::Nanos;

double knob(const char* name, double value) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::atof(text) : value;
}

const double intended_share = knob("K_GROW", 0.72);  // of the log's cap: the backlog when a checkpoint ends
constexpr double hurry_max = 4;
const double easy_batch_pages = knob("K_BATCH", 4);
const Nanos tick = knob("K_TICK", 250) * platform::microsecond;
const Nanos slow_batch = knob("K_SLOW", 900) * platform::microsecond;
const double rest_per_wait = knob("K_REST", 0.7);
const double regrowth = knob("K_REGROW", 1.03);
const Nanos rest_max = knob("K_RESTMAX", 20) * platform::millisecond;

}  // namespace

double CheckpointPacer::share_of_cap(Position begin, Position end) const {
  const SessionHeader& header = log_.region().header();
  return static_cast<double>(log_.distance(begin, end)) / header.segments_cap / header.segment_bytes;
}

// The slowest pace at which every slice, taken in turn, is written before its backlog passes the intended one.
// A whole backlog gets enough for the next one to go by slice, if the commits keep coming.
double CheckpointPacer::allowed_growth(const CheckpointPlan& plan) const {
  constexpr double turns = slice_count + 1;
  if (!plan.slice) return 2 * share_of_cap(plan.horizon, plan.next_horizon);
  double allowed = intended_share / turns;
  int turn = 0;
  for (const Position begin : slice_backlogs(log_.region(), plan.horizon)) {
    allowed = std::min(allowed, (intended_share - share_of_cap(begin, plan.target)) / ++turn);
  }
  return std::max(allowed, intended_share / turns / 2);
}

void CheckpointPacer::begin(const CheckpointPlan& plan, size_t pages) {
  horizon_ = plan.horizon;
  pages_per_share_ = static_cast<double>(pages) / allowed_growth(plan);
  paced_to_ = plan.target;
}

size_t CheckpointPacer::next_batch() {
  constexpr auto most = static_cast<double>(batch_pages_max);
  const Position durable = log_.region()->durable.load();
  pressure_ = std::clamp((share_of_cap(horizon_, durable) - intended_share) / (unthrottled_share - intended_share), 0.0, 1.0);
  const double growth = share_of_cap(std::exchange(paced_to_, durable), durable);
  pages_due_ += pressure_ == 1 ? 2 * most : pages_per_share_ * growth * std::pow(hurry_max, pressure_);

  const double smallest_window = std::pow(most, pressure_ * pressure_);
  window_ = std::clamp(window_, smallest_window, std::min(most, easy_batch_pages * smallest_window));
  const auto batch = static_cast<size_t>(std::clamp(pages_due_, 1.0, window_));
  pages_due_ = std::clamp(pages_due_ - static_cast<double>(batch), 0.0, 4 * most);
  return batch;
}

Nanos CheckpointPacer::rest_after(Nanos waited) {
  if (waited > slow_batch) {
    window_ /= 2;
    return std::min(rest_max, static_cast<Nanos>(static_cast<double>(waited) * rest_per_wait * (1 - pressure_)));
  }
  window_ *= regrowth;
  return pages_due_ >= window_ ? 0 : tick;
}

}  // namespace wharf
