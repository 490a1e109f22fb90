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

// The log's growth during one checkpoint. It holds two such stretches by the end of one.
const double growth_share = knob("K_GROW", 0.3);
const double easy_batch_pages = knob("K_BATCH", 4);
const Nanos tick = knob("K_TICK", 250) * platform::microsecond;
const Nanos slow_batch = knob("K_SLOW", 700) * platform::microsecond;
const double rest_per_wait = knob("K_REST", 3);
constexpr Nanos rest_max = 20 * platform::millisecond;

}  // namespace

double CheckpointPacer::share_of_cap(Position begin, Position end) const {
  const SessionHeader& header = log_.region().header();
  return static_cast<double>(log_.distance(begin, end)) / header.segments_cap / header.segment_bytes;
}

void CheckpointPacer::begin_band(Position origin, Position horizon, Position target, const Band& band) {
  const double stretch = growth_share / share_of_cap(origin, target);
  target_ = target;
  unfreed_ = share_of_cap(horizon, target);
  growth_at_start_ = stretch * share_of_cap(origin, horizon);
  growth_per_page_ = stretch * share_of_cap(horizon, band.end) / static_cast<double>(band.pages.size());
}

size_t CheckpointPacer::next_batch(size_t pages_done) {
  constexpr auto most = static_cast<double>(batch_pages_max);
  const double growth = share_of_cap(target_, log_.region()->durable.load());
  const double lag = growth - growth_at_start_ - growth_per_page_ * static_cast<double>(pages_done);
  const double peak = unfreed_ + growth_share + lag;
  pressure_ = std::clamp((peak - 2 * growth_share) / (unthrottled_share - 2 * growth_share), 0.0, 1.0);

  const double smallest_window = std::pow(most, pressure_);
  window_ = std::clamp(window_, smallest_window, std::min(most, easy_batch_pages * smallest_window));
  const double due = pressure_ == 1 ? 2 * most : lag / growth_per_page_;
  behind_ = due >= 2 * window_;
  return static_cast<size_t>(std::clamp(due, 1.0, window_));
}

Nanos CheckpointPacer::rest_after(Nanos waited) {
  if (waited > slow_batch) {
    window_ /= 2;
    return std::min(rest_max, static_cast<Nanos>(static_cast<double>(waited) * rest_per_wait * (1 - pressure_)));
  }
  window_ *= 1.125;
  return behind_ ? 0 : tick;
}

}  // namespace wharf
