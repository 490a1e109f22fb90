// A thread that keeps many watches, and ends their waits.
//
// It sleeps on words in shared memory, where waking it for each new watch would wake other processes too. So whoever
// brings a watch first takes it as far as the thread has looked, and sets its alarms. The watch can then end only with
// a commit, which wakes the thread anyway.
#pragma once

#include <map>

#include "events/mailbox.h"
#include "ops/watch/watch.h"
#include "shared/worker.h"

namespace wharf::events {

// Has the watch catch up, and ends its wait if that is due. Otherwise returns how far it has looked.
std::optional<LogPosition> look(Handle& handle, Mailbox& mailbox, uint64_t wait, ops::Watch& watch,
                                ops::RecentCommits* recent = nullptr) noexcept;

// Thread-safe.
class WatchThread {
 public:
  // One that `dozes` sleeps through flushes for as long as no telltale changes. It takes only watches that have some.
  WatchThread(Handle& handle, Mailbox& mailbox, bool dozes)
      : handle_(handle), mailbox_(mailbox), dozes_(dozes) {}
  WatchThread(const WatchThread&) = delete;
  WatchThread& operator=(const WatchThread&) = delete;
  ~WatchThread();

  // For a watch that has looked up to `seen`.
  void add(uint64_t wait, const std::shared_ptr<ops::Watch>& watch, LogPosition seen);
  void remove(uint64_t wait) noexcept;

 private:
  using Watches = std::map<uint64_t, std::shared_ptr<ops::Watch>>;

  bool try_add(uint64_t wait, const std::shared_ptr<ops::Watch>& watch, LogPosition seen);
  std::optional<platform::Nanos> step();
  bool has_news();

  Handle& handle_;
  Mailbox& mailbox_;
  bool dozes_;
  platform::Mutex mutex_;
  Watches watches_;                          // only the thread calls them
  LogPosition looked_at_{};                  // it sleeps until a later position is confirmed
  LogPosition arrivals_at_ = last_position;  // the least position of the watches that were added since
  LogPosition others_at_ = last_position;    // and of the rest. Only the thread uses it
  bool has_arrivals_ = false;
  Worker worker_{handle_.errors(), "watch.background", [this] { return step(); }};
};

}  // namespace wharf::events
