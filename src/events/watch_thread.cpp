#include "events/watch_thread.h"

#include <mutex>

#include "shared/page_alarms.h"

namespace wharf::events {

std::optional<LogPosition> look(Handle& handle, Mailbox& mailbox, uint64_t wait, ops::Watch& watch,
                                ops::RecentCommits* recent) noexcept {
  Event event{wait};
  try {
    watch.check_files(handle);
    // The caller may be an event loop, and a rewrite can take minutes.
    const Change nothing_yet{Change::Kind::none, number_of(handle.confirmed())};
    event.change = handle.is_being_rewritten() ? nothing_yet : watch.advance(recent);
  } catch (const std::exception&) {
    event.failure = std::current_exception();
  }
  watch.travel_light();
  if (!event.change && !event.failure) return LogPosition{event.change.position};
  mailbox.end_wait(std::move(event));
  return std::nullopt;
}

WatchThread::~WatchThread() {
  {
    const std::lock_guard lock(mutex_);
    watches_.clear();
  }
  if (dozes_ && worker_.has_started()) wake_sleepers_for_any_alarm(handle_.log().region());
}

void WatchThread::add(uint64_t wait, const std::shared_ptr<ops::Watch>& watch, LogPosition seen) {
  for (std::optional<LogPosition> at = seen; !try_add(wait, watch, *at);) {
    if (at = look(handle_, mailbox_, wait, *watch); !at) return;
  }
  if (!worker_.try_nudge())
    fail(Errc::io, handle_.path(),
         "cannot start a thread to wait on; raise the limit on processes (ulimit -u)");
}

// A thread that has yet to see this watch read the signal before we had the mutex.
bool WatchThread::try_add(uint64_t wait, const std::shared_ptr<ops::Watch>& watch, LogPosition seen) {
  const std::lock_guard lock(mutex_);
  if (seen < looked_at_) return false;
  const Region& region = handle_.log().region();
  if (dozes_ && (watch->telltales().empty() || !set_alarms(region, watch->telltales(), seen)))
    wake_sleepers_for_any_alarm(region);
  watches_.emplace(wait, watch);
  arrivals_at_ = std::min(arrivals_at_, seen);
  has_arrivals_ = true;
  return true;
}

void WatchThread::remove(uint64_t wait) noexcept {
  const std::lock_guard lock(mutex_);
  watches_.erase(wait);
}

bool WatchThread::has_news() {
  const std::lock_guard lock(mutex_);
  return has_arrivals_ || watches_.empty();
}

std::optional<platform::Nanos> WatchThread::step() {
  const Region& region = handle_.log().region();
  const uint32_t signal = alarm_signal(region);
  std::unique_lock lock(mutex_);
  if (watches_.empty()) return std::nullopt;
  const std::vector<Watches::value_type> watches(watches_.begin(), watches_.end());
  looked_at_ = handle_.confirmed();
  const LogPosition begin =
      std::min(std::exchange(arrivals_at_, last_position), std::exchange(others_at_, last_position));
  ops::RecentCommits recent(handle_.log(), begin, looked_at_);
  has_arrivals_ = false;
  lock.unlock();

  bool may_doze = dozes_;
  size_t left = 0;
  for (const auto& [wait, watch] : watches) {
    if (const std::optional<LogPosition> seen = look(handle_, mailbox_, wait, *watch, &recent)) {
      others_at_ = std::min(others_at_, *seen);
      may_doze = may_doze && !watch->telltales().empty() && set_alarms(region, watch->telltales(), *seen);
      ++left;
    } else {
      remove(wait);
    }
  }
  if (left == 0) return 0;
  if (may_doze) sleep_until_any_alarm(region, signal, ops::abandoned_after);
  // Any failure that matters to a watch is met again when it looks.
  const std::function<bool()> has_news = [this] { return this->has_news(); };
  const bool went_well = handle_.errors().attempt("watch.background", [&] {
    if (!has_news())
      ops::await_progress(handle_, recent.end(), Deadline(2 * ops::abandoned_after, &has_news));
  });
  return went_well || has_news() ? 0 : platform::millisecond;
}

}  // namespace wharf::events
