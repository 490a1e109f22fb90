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

constexpr double lead = 1.15;  // over the log's growth, so that a long backlog shrinks again
const double easy_batch_pages = knob("K_BATCH", 4);
const Nanos tick = knob("K_TICK", 250) * platform::microsecond;
const Nanos slow_batch = knob("K_SLOW", 700) * platform::microsecond;
const double rest_per_wait = knob("K_REST", 3);
constexpr Nanos rest_max = 20 * platform::millisecond;

}  // namespace

uint64_t unthrottled_backlog_bytes(const Region& region) {
  return uint64_t{region.header().segments_cap} * region.header().segment_bytes / 3 * 2;
}

double backlog_pressure(const Log& log) {
  const Region& region = log.region();
  const auto backlog = static_cast<double>(log.distance(region->horizon.key(), region->durable.load()));
  const auto easy = static_cast<double>(2 * region.header().checkpoint_bytes);
  return std::clamp((backlog - easy) / (static_cast<double>(unthrottled_backlog_bytes(region)) - easy), 0.0, 1.0);
}

void CheckpointPacer::begin_band(size_t pages, uint64_t log_bytes) {
  pages_per_byte_ = lead * static_cast<double>(pages) / static_cast<double>(std::max<uint64_t>(log_bytes, 1));
  paced_to_ = log_.region()->durable.load();
}

size_t CheckpointPacer::next_batch() {
  constexpr auto most = static_cast<double>(batch_pages_max);
  const Position durable = log_.region()->durable.load();
  pressure_ = backlog_pressure(log_);
  pages_due_ += pages_per_byte_ * static_cast<double>(log_.distance(std::exchange(paced_to_, durable), durable));
  if (pressure_ == 1) pages_due_ = 2 * most;

  const double smallest_window = std::pow(most, pressure_);
  window_ = std::clamp(window_, smallest_window, std::min(most, easy_batch_pages * smallest_window));
  const auto batch = static_cast<size_t>(std::clamp(pages_due_, 1.0, window_));
  pages_due_ = std::clamp(pages_due_ - static_cast<double>(batch), 0.0, 2 * most);
  return batch;
}

Nanos CheckpointPacer::rest_after(Nanos waited) {
  if (waited > slow_batch) {
    window_ /= 2;
    return std::min(rest_max, static_cast<Nanos>(static_cast<double>(waited) * rest_per_wait * (1 - pressure_)));
  }
  window_ *= 1.125;
  return pages_due_ >= window_ ? 0 : tick;
}

}  // namespace wharf
