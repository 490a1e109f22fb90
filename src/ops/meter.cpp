#include "ops/meter.h"

#include <algorithm>
#include <utility>

#include "base/fail.h"

namespace wharf::ops {
namespace {

using platform::Nanos;

constexpr uint64_t pace_step_bytes = 128 << 10;
constexpr uint64_t report_step_bytes = 1 << 20;
constexpr Nanos catch_up_max = 5 * platform::millisecond;  // time lost beyond this is not made up in a burst
constexpr Nanos nap_max = 100 * platform::millisecond;

}  // namespace

void Meter::begin(std::string_view phase, uint64_t total_bytes) {
  progress_ = {phase, 0, total_bytes};
  report();
}

void Meter::add(uint64_t bytes) {
  advance(bytes);
  if ((unpaced_bytes_ += bytes) >= pace_step_bytes) keep_pace();
}

void Meter::skip(uint64_t bytes) {
  advance(bytes);
  check_interrupted();
}

void Meter::advance(uint64_t bytes) {
  const uint64_t before = std::exchange(progress_.done_bytes, progress_.done_bytes + bytes);
  if (before / report_step_bytes != progress_.done_bytes / report_step_bytes) report();
}

void Meter::report() const {
  if (!pace_.on_progress) return;
  Progress progress = progress_;
  if (progress.total_bytes != 0) progress.total_bytes = std::max(progress.total_bytes, progress.done_bytes);
  pace_.on_progress(progress);
}

void Meter::check_interrupted() const {
  if (interrupted_ && interrupted_()) fail(Errc::interrupted, path_, "interrupted while ", progress_.phase);
}

void Meter::keep_pace() {
  const auto bytes = static_cast<double>(std::exchange(unpaced_bytes_, 0));
  check_interrupted();
  if (pace_.bytes_per_second == 0) return;
  paced_until_ = std::max(paced_until_, platform::now() - catch_up_max) +
                 static_cast<Nanos>(bytes * platform::second / static_cast<double>(pace_.bytes_per_second));
  for (Nanos left = 0; (left = paced_until_ - platform::now()) > 0; check_interrupted()) {
    platform::sleep_for(std::min(left, nap_max));
  }
}

}  // namespace wharf::ops
