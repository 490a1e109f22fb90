#include "shared/page_alarms.h"

#include <algorithm>

#include "base/hooks.h"

namespace wharf {
namespace {

Atomic<uint8_t>& alarm_of(const Region& region, PageId page) {
  return region->alarms.is_set[page % region->alarms.is_set.size()];
}

// Pages that share an alarm share a channel.
uint32_t channel_of(PageId page) {
  return 1U << page % 32;
}

}  // namespace

bool are_unchanged(const Region& region, std::span<const PageId> pages, LogPosition since) {
  return std::ranges::all_of(pages, [&](PageId id) { return region.bucket(id).key() < since; });
}

void sleep_while_unchanged(const Region& region, std::span<const PageId> pages, LogPosition since,
                           platform::Nanos longest) {
  if (!are_unchanged(region, pages, since)) return;
  AlarmState& state = region->alarms;
  const uint32_t signal = state.signal.load();
  state.ever_set.raise(1);
  uint32_t channels = 0;
  for (const PageId page : pages) {
    alarm_of(region, page).raise(1);
    channels |= channel_of(page);
  }
  reached("watch.alarms_set");
  if (are_unchanged(region, pages, since)) platform::futex_wait(state.signal, signal, longest, channels);
}

void ring_alarm(const Region& region, PageId page) noexcept {
  AlarmState& state = region->alarms;
  if (state.ever_set.load() == 0) return;
  if (Atomic<uint8_t>& alarm = alarm_of(region, page); alarm.load() == 0 || !alarm.compare_exchange(1, 0))
    return;
  state.signal.fetch_add(1);
  platform::futex_wake(state.signal, platform::all_waiters, channel_of(page));
}

}  // namespace wharf
