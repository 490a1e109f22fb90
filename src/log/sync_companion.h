// A second thread beside the flush thread's slow syncs. Every writer waits through each such cycle, so a microsecond of it counts many
// times over in the longest waits (journal/idle-syncs.md). Shortly before a sync is due to end, this thread does two things that would
// otherwise follow the sync. It makes the flush's look at the files, and it wakes the pinned core (log/core_pin.h).
//
// The flush thread never waits for it, and looks for itself unless this one's look is whole and fresh.
#pragma once

#include "log/core_pin.h"
#include "log/log.h"

namespace wharf {

// For one flush thread at a time.
class SyncCompanion {
 public:
  SyncCompanion(const Log& log, CorePin& core_pin) : log_(log), core_pin_(core_pin) {}

  // Call it between a flush's write, which ends at `end`, and its sync.
  void begin(LogPosition end);
  // Returns when its last whole look began, if that was after the write.
  std::optional<platform::Nanos> end();
  void stop() noexcept { worker_.stop(); }

 private:
  std::optional<platform::Nanos> step();

  const Log& log_;
  CorePin& core_pin_;
  platform::Nanos began_at_ = 0;  // the flush thread's
  platform::Nanos served_ = 0;    // the companion's: the last `look_at_` that it acted on
  bool is_visiting_ = false;      // likewise
  platform::Atomic<LogPosition> written_to_{};
  platform::Atomic<platform::Nanos> look_at_{};  // 0 between syncs
  platform::Atomic<platform::Nanos> nap_{};      // 0 once the thread has taken it, until the next sync
  platform::Atomic<platform::Nanos> looked_at_{};
  Worker worker_{log_.region().errors(), "flush.background", [this] { return step(); }};
};

}  // namespace wharf
