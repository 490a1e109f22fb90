// A commit is *confirmed* once nothing can take it back. Only then may it be acknowledged, seen by a snapshot, a
// watcher or a backup, or stored in the main file. Staging and the reading of the log go by *durable* instead.
//
// A database with no standbys confirms a commit as soon as its own disk has it, and so does a primary that confirms alone.
// On any other node the commit must also have been *released* by the relay. What follows is the *tail*.
#pragma once

#include "shared/commit_waiters.h"
#include "shared/node.h"
#include "shared/trace.h"

namespace wharf {

// It only grows. A record that changes the settings releases all before it first, unless it is a promotion, which counts
// only once it is durable.
inline LogPoint confirmed(const Region& region) {
  const LogPoint durable = region->flush.durable.point();
  if (!is_node(region)) return durable;
  const auto [since, settings] = region->node.settings.load();
  if (std::bit_cast<NodeSettings>(settings).has(NodeSettings::confirms_alone) && durable.position >= since)
    return durable;
  const LogPoint released = region->node.released.point();
  // An undo is durable before anything after it is released, so a second look cannot land among the commits that it undid.
  const LogPoint later = region->flush.durable.point();
  return later.position <= released.position ? later : released;
}

// If not, only the history can tell: *confirmed* also passes positions that were undone.
inline bool is_plainly_confirmed(const Region& region, LogPosition position) {
  return position <= confirmed(region).position && was_rewritten(region, position) == Rewritten::no;
}

// Whether commits have been ordered that a relay has yet to release.
inline bool has_tail(const Region& region) {
  return awaits_relay(region) && region->node.released.point().commit != region->log.indexed.point().commit;
}

// Whether the log has more than the main file could take: a tail, or commits for standbys. The file then stays in use.
inline bool keeps_log(const Region& region) {
  return is_node(region) && (has_tail(region) ||
                             (node_settings(region).keep_kib != 0 && region->node.was_compacted.load() == 0));
}

// Call it after raising *durable* or *released*. It releases the log's own records after the last commit too, and wakes
// those who wait. Anyone may call it, in case one of those raisers has stopped.
inline void announce_confirmed(const Region& region) noexcept {
  NodeState& node = region->node;
  const LogPoint durable = region->flush.durable.point();
  if (node.released.point().commit == durable.commit) node.released.raise(durable);
  CommitWaiters(region).announce(confirmed(region));
}

// A flush calls these two as it begins, and after it has raised *durable*.
inline void tell_node_of_flush(const Region& region) noexcept {
  if (is_node(region)) Bell(region->node.relay_bell).ring();
}
inline void tell_node_of_durable(const Region& region) noexcept {
  if (!is_node(region)) return;
  trace(region, "durable", region->flush.durable.point().commit);
  region.diag().note_durable_on_node(number_of(region->flush.durable.load()));
  announce_confirmed(region);
  Bell(region->node.relay_bell).ring();
}

// On a node: sleeps until the confirmed position is above `position`, or for at most `longest`. It may return early.
inline void await_confirmed_past(const Region& region, LogPosition position, platform::Nanos longest,
                                 CommitNumber own = CommitWaiters::any_commit) {
  announce_confirmed(region);
  const CommitWaiters::Sleep sleep(region, own);
  if (confirmed(region).position <= position) sleep.take(longest);
}

}  // namespace wharf
