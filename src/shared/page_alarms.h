// Lets a watcher sleep until one of a few pages is changed, rather than wake at every flush.
//
// The watcher sets its pages' alarms and then looks at the index. A committer puts its pages in the index and
// then looks at their alarms. So one of them sees the other. An alarm rings once, and may ring for another page.
// If the committer stops before it has rung, the watcher sleeps until its timeout.
#pragma once

#include <span>

#include "base/page.h"
#include "shared/region.h"

namespace wharf {

// Whether the index shows that none of the pages has changed from `since` on. False may be a false alarm.
bool are_unchanged(const Region& region, std::span<const PageId> pages, LogPosition since);

// Sleeps while that holds, for at most `longest`. It may return early.
void sleep_while_unchanged(const Region& region, std::span<const PageId> pages, LogPosition since,
                           platform::Nanos longest);

// The same in steps, for a sleeper whose pages other threads add to. It reads the signal before anyone sets the alarms.
inline uint32_t alarm_signal(const Region& region) {
  return region->alarms.signal.load();
}
bool set_alarms(const Region& region, std::span<const PageId> pages,
                LogPosition since);  // are_unchanged, after
void sleep_until_any_alarm(const Region& region, uint32_t signal, platform::Nanos longest);
void wake_sleepers_for_any_alarm(const Region& region) noexcept;

// For a committer, once its change to the page is in the index.
void ring_alarm(const Region& region, PageId page) noexcept;

}  // namespace wharf
