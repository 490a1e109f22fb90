#include "checkpoint/deputy.h"

#include "base/hooks.h"

namespace wharf {
namespace {

// How far the log may go with no deputy looking. The second is less than the lead of zeros (log/segment_filler.h).
constexpr uint64_t unwatched_commits_per_slot = 2;
constexpr uint64_t unwatched_segments = 2;

}  // namespace

bool Deputy::after_commit() noexcept {
  const Region& region = log_.region();
  if (!region.is_large_crowd() && !sometimes("crowd.has_deputies")) return true;
  AtomicLogPoint& looked = region->checkpoint.deputy_looked;
  const LogPoint last = looked.point(), now = region->log.indexed.point();
  if (is_deputy_.load() == 0) {
    if (now.commit < last.commit + unwatched_commits_per_slot * region.slot_count() &&
        log_.distance(last.position, now.position) < unwatched_segments * region.header().segment_bytes)
      return reached("crowd.leaves_work_to_deputies"), false;
    is_deputy_.store(1);
  }
  looked.raise(now);
  return true;
}

}  // namespace wharf
