#include "shared/page_alarms.h"

#include <algorithm>

#include "base/hooks.h"

namespace wharf {
namespace {

Atomic<uint8_t>& alarm_of(const Region& region, PageId page) {
  return region->alarms.is_set[page % region->alarms.is_set.size()];
}

// Only those who sleep until any alarm listen on the last.
constexpr uint32_t last_channel = 31;

// Pages that share an alarm share a channel.
uint32_t channel_of(PageId page) {
  return 1U << std::min(page % 32, last_channel - 1);
}

// Enough to sleep on for a while. A forgetting can stay ahead of `since` until the next commit, and must not make a watcher spin.
bool have_no_entry(const Region& region, std::span<const PageId> pages, LogPosition since) {
  return std::ranges::all_of(pages, [&](PageId id) { return region.bucket(id).key() < since; });
}

}  // namespace

bool are_unchanged(const Region& region, std::span<const PageId> pages, LogPosition since) {
  return have_no_entry(region, pages, since) && region->reset.forgotten_at.load() < since;
}

void sleep_while_unchanged(const Region& region, std::span<const PageId> pages, LogPosition since,
                           platform::Nanos longest) {
  const uint32_t signal = alarm_signal(region);
  if (!set_alarms(region, pages, since)) return;
  uint32_t channels = 0;
  for (const PageId page : pages) channels |= channel_of(page);
  platform::futex_wait(region->alarms.signal, signal, longest, channels);
}

bool set_alarms(const Region& region, std::span<const PageId> pages, LogPosition since) {
  if (!have_no_entry(region, pages, since)) return false;
  region->alarms.ever_set.raise(1);
  for (const PageId page : pages) alarm_of(region, page).raise(1);
  reached("watch.alarms_set");
  return have_no_entry(region, pages, since);
}

void sleep_until_any_alarm(const Region& region, uint32_t signal, platform::Nanos longest) {
  platform::futex_wait(region->alarms.signal, signal, longest);
}

void wake_sleepers_for_any_alarm(const Region& region) noexcept {
  region->alarms.signal.fetch_add(1);
  platform::futex_wake(region->alarms.signal, platform::all_waiters, 1U << last_channel);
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
