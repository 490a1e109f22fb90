#include "commit/quorum_wait.h"

#include "base/hooks.h"
#include "commit/committer.h"
#include "shared/confirmed.h"

namespace wharf {

// An undo ends before *confirmed* passes it, so that is read first.
void await_quorum(const Region& region, LogPosition position, CommitNumber own, const Deadline& deadline) {
  LogPosition seen{};
  for (platform::Nanos seen_at = 0;;) {
    const LogPosition reached_to = confirmed(region).position;
    if (was_rewritten(region, position) != Rewritten::no) {
      reached("node.waiter_taken_back");
      fail<TakenBack>(
          Errc::outcome_unknown, region.path(),
          "the commit was ordered, but this node is no longer the primary; read the data to find out");
    }
    if (reached_to >= position) return;
    if (deadline.interrupted()) fail_unconfirmed(region.path());
    if (deadline.passed() && confirmed(region).position < position) give_up_on_quorum(region);
    const platform::Nanos now = platform::now();
    if (std::exchange(seen, reached_to) != reached_to) seen_at = now;
    if (now - seen_at >= quorum_stall_time) region->node.stalled_at.raise(seen + 1);
    await_confirmed_past(region, position - 1, deadline.nap(Deadline::poll_interval), own);
  }
}

void give_up_on_quorum(const Region& region) {
  const LogPosition seen = confirmed(region).position;
  if (has_tail(region)) region->node.stalled_at.raise(seen + 1);
  fail_unconfirmed(region.path());
}

void fail_unconfirmed(std::string_view path) {
  fail_outcome_unknown(path, "this node has not yet heard that the cluster has confirmed it");
}

}  // namespace wharf
