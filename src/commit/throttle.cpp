#include "commit/throttle.h"

#include <cmath>
#include <utility>

#include "base/hooks.h"
#include "checkpoint/pacer.h"
#include "sweep/load.h"

namespace wharf {
namespace {

using platform::Nanos;

constexpr uint64_t outsized_factor = 16;
constexpr double base_delay = 8 * platform::millisecond;
constexpr uint64_t weight_unit_bytes = 64 << 10;
constexpr double outsized_delay_per_byte = 30;  // nanoseconds, where checkpoints come under pressure
constexpr double delay_max = 100 * platform::millisecond;
constexpr Nanos nap_max = 4 * platform::millisecond;

}  // namespace

Nanos Throttle::delay() const {
  if (log_.region().header().is_format_2()) {
    Load load = current_load(log_);
    load.record_bytes = record_bytes_;
    return pace(load).delay;
  }
  // No checkpoint can free what is carried, so waiting for one would not help.
  const SessionHeader& header = log_.region().header();
  const double carried = static_cast<double>(log_.region()->checkpoint.carried_bytes.get()) /
                         header.segments_cap / header.segment_bytes;
  const double backlog = backlog_share(log_) - carried;
  if (backlog <= (outsized_ ? backlog_shares.outsized_slowed : backlog_shares.all_slowed)) return 0;
  const auto excess = [&](double from, double to) {
    return std::clamp((backlog - from) / (to - from), 0.0, 1.0);
  };

  const double used = excess(backlog_shares.all_slowed, backlog_shares.nearly_full);
  if (used == 1) return log_.segments().has_room_for_commits() ? static_cast<Nanos>(delay_max) : 0;
  const uint64_t weight = 1 + record_bytes_ / weight_unit_bytes;
  double delay = base_delay * static_cast<double>(weight) * used * used / (1 - used);
  if (outsized_) {
    delay += std::pow(excess(backlog_shares.outsized_slowed, backlog_shares.pressed), 2) *
             std::min(outsized_delay_per_byte * static_cast<double>(record_bytes_), delay_max);
  }
  return static_cast<Nanos>(std::min(delay, delay_max));
}

// A checkpoint that ends meanwhile shortens the wait.
void Throttle::before_commit(const Deadline& deadline) {
  if (!std::exchange(owes_delay_, false)) return;
  Nanos wanted = delay();
  if (wanted == 0) return;
  reached("commit.throttled");
  wanted = deadline.nap(wanted);
  const Nanos began = platform::now();
  for (Nanos waited = 0; waited < wanted; waited = platform::now() - began) {
    deadline.check_interrupted(log_.region().path(), "checkpoints to catch up with the log");
    platform::sleep_for(std::min(wanted - waited, nap_max));
    wanted = std::min(wanted, delay());
  }
}

void Throttle::after_commit(LogPosition end, uint64_t record_bytes) {
  const uint64_t records = log_.region()->log.records.get();
  const uint64_t others = records - std::min(records, records_ + 1);
  const uint64_t others_bytes = log_.distance(end_ + record_bytes, end);
  // Two others may be just a reset record and an opening, which are so small that any commit looks outsized.
  outsized_ = record_bytes * others > outsized_factor * others_bytes && others > 2;
  owes_delay_ = true;
  end_ = end;
  record_bytes_ = record_bytes;
  records_ = records;
}

}  // namespace wharf
