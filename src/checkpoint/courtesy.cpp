#include "checkpoint/courtesy.h"

#include <algorithm>

#include "base/hooks.h"
#include "log/reset.h"

namespace wharf {
namespace {

using platform::microsecond;
using platform::Nanos;

// A quick disk takes about a nanosecond for each byte, so the sweep has a twelfth of its time.
constexpr double nanos_per_byte = 12;
constexpr uint64_t bytes_per_request = 32 << 10;  // what the request itself costs it
constexpr double haste_per_lag = 20;
constexpr Nanos slice_max = 30 * platform::millisecond;  // after which the lag is out of date
constexpr Nanos nap_min = 50 * microsecond;
constexpr Nanos nap_max = platform::millisecond;
constexpr Nanos offer_interval = 30 * microsecond;

}  // namespace

void Courtesy::begin_slice(double lag) {
  haste_ = 1 + haste_per_lag * std::max(lag, 0.0);
  if (region_->flush.has_flush_thread.get() != 0) until_ = platform::now() + slice_max;
}

bool Courtesy::applies(Nanos now) const {
  return now < until_ && region_->checkpoint.sweep.awaited.load() <= Reset(region_).horizon_position();
}

// A busy rival keeps the core for long. The sweep then works for as long, so it loses half of its time at most.
void Courtesy::offer_core() {
  if (until_ == 0) return;
  const Nanos before = platform::now();
  if (before < next_offer_ || !applies(before)) return;
  reached("sweep.offers_core");
  platform::yield();
  const Nanos now = platform::now();
  next_offer_ = now + std::max(offer_interval, now - before);
}

bool Courtesy::nap() {
  if (until_ == 0) return false;
  const Nanos now = platform::now();
  if (next_request_ - now < nap_min || !applies(now)) return false;
  reached("sweep.spaces_requests");
  platform::sleep_for(std::min(next_request_ - now, nap_max));
  napped_ += platform::now() - now;
  return true;
}

void Courtesy::note_request(uint64_t bytes) {
  if (until_ == 0) return;
  const double gap = static_cast<double>(bytes + bytes_per_request) * nanos_per_byte / haste_;
  next_request_ = platform::now() + static_cast<Nanos>(gap);
}

}  // namespace wharf
