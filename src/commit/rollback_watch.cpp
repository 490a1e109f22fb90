#include "commit/rollback_watch.h"

#include <cstdlib>

#include "base/hooks.h"
#include "log/clock.h"
#include "platform/file.h"
#include "platform/process.h"
#include "platform/reseed_watch.h"

namespace wharf {
namespace {

constexpr platform::Nanos look_interval = 100 * platform::millisecond;
constexpr platform::Nanos event_delay_max = platform::second;  // from the driver's reseed to its event

bool is_same_setting(int64_t one, int64_t other) {
  return std::abs(one - other) < static_cast<int64_t>(clock_step_min);
}

}  // namespace

// The date is mixed in because a kernel that is not told of a rollback repeats its random numbers.
void renew_epoch(const Region& region) {
  reached("history.renews_epoch");
  region->history.was_renewed.store(1);
  region->history.epoch.store(std::max<uint64_t>(platform::random_u64() ^ platform::file_time_now(), 1));
}

void RollbackWatch::start(const Region& region) {
  region->history.clock_setting.store(read_clock(0).setting());
  region->history.reseeds.store(platform::ReseedCounter().read());
  if (region->history.reseeds.load() != 0)
    region->history.device_events.store(platform::device_event_count());
  region->history.looked_at.store(platform::uptime());
}

void RollbackWatch::look(const Region& region) {
  const platform::Nanos uptime = platform::uptime();
  check_clock(region, uptime);
  check_generation(region, uptime);
}

// Processes can disagree on the setting for good, as when one runs under libfaketime. So each compares it with the session's
// only when its own has changed. The setting is stored last, so if the process stops before that, another draws a tag.
void RollbackWatch::check_clock(const Region& region, platform::Nanos uptime) {
  const int64_t rough = static_cast<int64_t>(record_time_now()) - uptime / platform::millisecond;
  if (own_setting_ && is_same_setting(rough, *own_setting_)) return;
  const int64_t setting = read_clock(0).setting();
  if (own_setting_ && is_same_setting(setting, *own_setting_)) return;
  if (!is_same_setting(setting, static_cast<int64_t>(region->history.clock_setting.load()))) {
    renew_epoch(region);
    region->history.clock_setting.store(setting);
  }
  own_setting_ = setting;
}

// A reseed comes every minute anyway, and a device event with every container. So the sign is both together, or a reseed too many.
// The events are read first, so that a restore between the two readings cannot be noted as an event alone.
void RollbackWatch::check_generation(const Region& region, platform::Nanos uptime) {
  HistoryState& state = region->history;
  const auto looked_at = static_cast<platform::Nanos>(state.looked_at.load());
  const uint64_t seen = reseeds_.read();
  if (seen == 0 || uptime < blind_until_) return;
  if (seen == state.reseeds.load() && uptime - looked_at < look_interval) return;
  const uint64_t events = platform::device_event_count();
  if (events == 0) {
    blind_until_ = uptime + look_interval;
    return;
  }
  // In the reverse order of their stores, or another's note of this very reseed would pass for the one before.
  const auto reseeded_at = static_cast<platform::Nanos>(state.reseeded_at.load());
  const uint64_t counted = state.reseeds.load();
  const uint64_t reseeds = reseeds_.read();
  const bool is_reseeded = reseeds != counted;
  if (is_reseeded && platform::are_too_many_reseeds(reseeds - counted + 1, reseeded_at, uptime))
    renew_epoch(region);
  const bool awaits_event = looked_at - reseeded_at < event_delay_max;
  const bool has_event = events != state.device_events.load();
  if ((is_reseeded || awaits_event) && has_event) renew_epoch(region);
  state.device_events.store(events);
  state.reseeds.store(reseeds);
  if (is_reseeded) state.reseeded_at.store(looked_at);  // the earliest that it can have been
  state.looked_at.store(uptime);
}

}  // namespace wharf
