// A commit is *confirmed* once nothing can take it back. Only then may it be acknowledged, seen by a snapshot, a
// watcher or a backup, or stored in the main file. Staging and the reading of the log go by *durable* instead.
//
// A database with no standbys confirms a commit as soon as its own disk has it, and so does a primary that confirms alone.
// On any other node the commit must also have been *released* by the relay. What follows is the *tail*.
#pragma once

#include "../../trace/tr.h"
#include "shared/bell.h"
#include "shared/node.h"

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

// Whether commits have been ordered that a relay has yet to release.
inline bool has_tail(const Region& region) {
  return awaits_relay(region) && region->node.released.point().commit != region->log.indexed.point().commit;
}

// Whether the log has more than the main file could take: a tail, or commits for standbys. The file then stays in use.
inline bool keeps_log(const Region& region) {
  return is_node(region) && (has_tail(region) ||
                             (node_settings(region).keep_kib != 0 && region->node.was_compacted.load() == 0));
}

// One who waits for a commit of its own sleeps on that number's channel, and so sleeps through the commits before it.
inline constexpr uint32_t commit_channels = 31;
inline constexpr uint32_t any_commit_channel = 1U << commit_channels;
inline uint32_t channel_of_commit(CommitNumber number) {
  return 1U << number % commit_channels;
}

// Call it after raising *durable* or *released*. It releases the log's own records after the last commit too, and wakes
// those who wait. Anyone may call it, in case one of those raisers has stopped.
inline void announce_confirmed(const Region& region) noexcept {
  NodeState& node = region->node;
  const LogPoint durable = region->flush.durable.point();
  if (node.released.point().commit == durable.commit) node.released.raise(durable);
  const CommitNumber before = node.announced.point().commit;
  const LogPoint now = confirmed(region);
  if (!node.announced.raise(now)) return;
  uint32_t channels = any_commit_channel;
  for (CommitNumber number = before; number != now.commit && channels != platform::all_channels;)
    channels |= channel_of_commit(++number);
  if (trc::on(32)) {
    node.waking.store(channels);
    node.confirmed_bell.fetch_add(2);
    while (platform::futex_wake(node.confirmed_bell, 2, channels) == 2 && node.announced.point().commit == now.commit && node.woken.fetch_add(2) < 64) {}
    node.waking.store(0);
    node.woken.store(0);
  }
  Bell(node.confirmed_bell).ring(channels);
}
inline void pass_on(const Region& region) {
  if (const uint32_t channels = region->node.waking.load()) platform::futex_wake(region->node.confirmed_bell, 2, channels);
}

// A flush calls these two as it begins, and after it has raised *durable*.
inline void tell_node_of_flush(const Region& region) noexcept {
  if (is_node(region)) Bell(region->node.relay_bell).ring();
}
inline void tell_node_of_durable(const Region& region) noexcept {
  if (!is_node(region)) return;
  announce_confirmed(region);
  Bell(region->node.relay_bell).ring();
}

// On a node: sleeps until the confirmed position is above `position`, or for at most `longest`. It may return early.
inline void await_confirmed_past(const Region& region, LogPosition position, platform::Nanos longest,
                                 uint32_t channel = any_commit_channel) {
  const Bell bell(region->node.confirmed_bell);
  announce_confirmed(region);
  const uint32_t signal = bell.signal();
  if (confirmed(region).position <= position) bell.wait(signal, longest, channel);
  pass_on(region);
}

}  // namespace wharf
