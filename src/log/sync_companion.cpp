#include "log/sync_companion.h"

#include <utility>

#include "base/hooks.h"
#include "log/log_writer.h"
#include "log/traffic.h"

namespace wharf {
namespace {

using platform::microsecond;
using platform::Nanos;

constexpr Nanos lead = 230 * microsecond;  // time for a late timer, the look, and a sync that ends early
constexpr Nanos nap_min = 60 * microsecond;

}  // namespace

// The thread keeps its own time from one sync to the next, so this seldom makes a system call.
void SyncCompanion::begin(LogPosition end) {
  const Nanos typical_sync = Traffic(log_.region()->flush.traffic).typical_flush();
  written_to_.store(end);
  began_at_ = platform::now();
  look_at_.store(began_at_ + typical_sync - lead);
  nap_.store(std::max(typical_sync - lead, nap_min));
  (void)worker_.try_nudge();
}

std::optional<Nanos> SyncCompanion::end() {
  look_at_.store(0);
  const Nanos looked_at = looked_at_.load();
  return looked_at > began_at_ ? std::optional(looked_at) : std::nullopt;
}

// It reads the clock before the flush's end, so a look that counts for a flush is of all that the flush wrote.
std::optional<Nanos> SyncCompanion::step() {
  if (const Nanos look_at = look_at_.load(); look_at != 0 && look_at != served_) {
    is_visiting_ = core_pin_.visit();
    const Nanos now = platform::now();
    if (look_at - now > nap_min) return look_at - now;
    served_ = look_at;
    look_at_files(log_, written_to_.load());
    looked_at_.store(now);
    reached("flush.companion_looked");
    if (is_visiting_) core_pin_.keep_awake_until([&] { return look_at_.load() != look_at; });
  }
  if (const Nanos nap = nap_.load(); nap != 0 && nap_.compare_exchange(nap, 0)) return nap;
  if (std::exchange(is_visiting_, false)) core_pin_.end_visit();
  return std::nullopt;
}

}  // namespace wharf
