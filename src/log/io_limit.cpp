#include "log/io_limit.h"

#include "base/hooks.h"
#include "log/flusher.h"

namespace wharf {
namespace {

using platform::Nanos;

constexpr uint64_t looking_interval = 2 * platform::second;
constexpr uint64_t requests_per_flush = 3;  // a write for each copy, and the sync
constexpr uint64_t wait_max = platform::second;

}  // namespace

// Until some handle has told of its limit, the first one to come may be freer. So one with a limit tells only
// after it has waited.
bool IoLimit::gives_way() const noexcept {
  const IoLimitState& state = region_->flush.io_limit;
  const auto now = static_cast<uint64_t>(platform::now());
  if (const uint64_t looked_at = looked_at_.load(); (looked_at == 0 || now - looked_at >= looking_interval) &&
                                                    looked_at_.compare_exchange(looked_at, now)) {
    // Asking takes as long as a commit, and a new limit matters only once it has stalled the log.
    if (looked_at == 0 || interval_.get() != 0 ||
        DiskCap(region_->flush.traffic.cap).has_stalled_since(looked_at))
      interval_.set(sometimes("flush.io_limit") ? 2 * platform::millisecond : log_.write_interval());
    if (interval_.get() == 0 || state.told_at.get() != 0) compare(interval_.get());
  }
  const uint64_t interval = interval_.get();
  return interval != 0 && (state.told_at.get() == 0 || interval / 2 > state.freest_ns.get());
}

void IoLimit::compare(uint64_t interval) const {
  IoLimitState& state = region_->flush.io_limit;
  const auto now = static_cast<uint64_t>(platform::now());
  const uint64_t told_at = state.told_at.get();
  if (told_at != 0 && now - told_at < freest_lasts && interval > state.freest_ns.get()) return;
  state.freest_ns.set(interval);
  state.told_at.set(now);
}

// It sleeps as a watcher, so nobody counts on it for the next flush.
void IoLimit::wait(const std::function<bool()>& done, const Deadline& deadline) const {
  const auto longest = static_cast<Nanos>(std::min(requests_per_flush * interval_.get(), wait_max));
  const Deadline patience = deadline.for_step(std::min(longest, deadline.left() / 2));
  for (;;) {
    const LogPosition durable = region_->flush.durable.load();
    if (done()) break;
    reached("flush.gives_way");
    if (patience.passed() || patience.interrupted()) break;
    await_flush_past(region_, durable, patience.nap(longest));
  }
  compare(interval_.get());
}

}  // namespace wharf
