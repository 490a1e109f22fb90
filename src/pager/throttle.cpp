#include "pager/throttle.h"

#include <cmath>

#include "base/hooks.h"
#include "pager/checkpoint_pacer.h"

namespace wharf {
namespace {

constexpr uint64_t outsized_factor = 16;
constexpr double sleep_at_cap = 8 * platform::millisecond;
constexpr uint64_t weight_unit_bytes = 64 << 10;
constexpr double outsized_sleep_per_byte = 30;  // nanoseconds, where checkpoints come under pressure
constexpr double outsized_sleep_max = 100 * platform::millisecond;

}  // namespace

void Throttle::before_commit() const {
  const double backlog = backlog_share(log_);
  const auto squared_excess = [&](double from, double to) {
    return std::pow(std::clamp((backlog - from) / (to - from), 0.0, 1.0), 2);
  };
  if (backlog <= (outsized_ ? backlog_shares.outsized_slowed : backlog_shares.all_slowed)) return;
  reached("commit.throttled");
  const uint64_t weight = 1 + record_bytes_ / weight_unit_bytes;
  double sleep = squared_excess(backlog_shares.all_slowed, 1) * sleep_at_cap * static_cast<double>(weight);
  if (outsized_) {
    sleep += squared_excess(backlog_shares.outsized_slowed, backlog_shares.pressed) *
             std::min(outsized_sleep_per_byte * static_cast<double>(record_bytes_), outsized_sleep_max);
  }
  platform::sleep_for(static_cast<platform::Nanos>(sleep));
}

void Throttle::after_commit(Position end, uint64_t record_bytes) {
  const uint64_t records = log_.region()->records.get();
  const uint64_t others = records - std::min(records, records_ + 1);
  const uint64_t others_bytes = log_.distance(end_ + record_bytes, end);
  outsized_ =
      record_bytes * others > outsized_factor * others_bytes && others > 2;  // not a reset and an opening
  end_ = end;
  record_bytes_ = record_bytes;
  records_ = records;
}

}  // namespace wharf
