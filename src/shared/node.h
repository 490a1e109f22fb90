// What a database is in its cluster. docs/internals/protocol.md, "Standbys", explains the whole.
#pragma once

#include <bit>

#include "shared/region.h"

namespace wharf {

// Stored in records and in the closed mark (docs/internals/format.md).
struct NodeSettings {
  static constexpr uint32_t is_node = 1;
  static constexpr uint32_t confirms_alone = 2;  // it is a primary that waits for no standby
  static constexpr uint32_t by_quorum = 4;       // its cluster has a quorum. Only a promotion clears it
  static constexpr uint32_t undoing = 8;         // these two are the kinds of *rewrite*
  static constexpr uint32_t copying = 16;
  // It is in no cluster. Unless it keeps its log for an archive, it stays a node only until it is next marked closed.
  static constexpr uint32_t has_left = 32;
  // These describe one record, and the next does not inherit them.
  static constexpr uint32_t is_local = 1 << 8;      // a commit record that is no commit of the history
  static constexpr uint32_t ends_rewrite = 1 << 9;  // an opening
  static constexpr uint32_t starts_anew = 1
                                          << 10;  // an opening, whose commit does not follow those before it
  static constexpr uint32_t releases = 1 << 11;   // all up to its own end (shared/confirmed.h)
  static constexpr uint32_t was_compacted = 1 << 12;  // as in NodeState, so that a recovery knows
  static constexpr uint32_t of_one_record = is_local | ends_rewrite | starts_anew | releases | was_compacted;

  uint32_t flags = 0;
  uint32_t keep_kib = 0;  // see log/kept_segments.h

  static uint32_t kib_for(uint64_t bytes) {
    return std::min<uint64_t>(bytes / 1024 + (bytes % 1024 != 0 ? 1 : 0), UINT32_MAX);
  }
  bool has(uint32_t any_of) const { return (flags & any_of) != 0; }
  bool is_known() const { return has(is_node) && !has(~(2 * has_left - 1 + of_one_record)); }
  bool is_member() const { return has(is_node) && !has(has_left); }
  bool awaits_relay() const { return is_member() && !has(confirms_alone); }
  bool stays_node() const { return is_member() || keep_kib != 0; }
  bool is_rewriting() const { return has(undoing | copying); }
};

// What the database is, as of now. The modes are in order: each has what those before it have of a node's log and history.
enum class NodeMode : uint8_t {
  lone,
  archived,  // a node only so that its log is kept. Its history, tickets and backups are a lone database's
  former_member,  // the same, but with a cluster's history
  // A member's session starts *shut*, since the cluster may have gone on without it, and only its relay opens it.
  shut_primary,  // it confirms alone, but gives only local reads until a roll call is over
  lagging_primary,
  lagging_standby,     // it never claims to be current, so it needs no opening
  shut_quorum_member,  // an earlier session may have shown more, so even local reads wait for a first round
  quorum_member,       // whether it leads is up to commit/write_gate.h
};

// The flags of NodeState::opened.
enum class Opened : uint32_t { as_primary = 1, in_quorum = 2 };

// Whether its mode is any but `lone`. Once true, it stays so for the session.
inline bool is_node(const Region& region) {
  return region->node.settings.key() != no_position;
}

inline NodeSettings node_settings(const Region& region) {
  return std::bit_cast<NodeSettings>(region->node.settings.load().value);
}

inline bool is_opened(const Region& region, Opened how) {
  return (region->node.opened.load() & static_cast<uint32_t>(how)) != 0;
}

// A lagging primary's *lease* is how long its session stays open without its relay (cluster/host/lease.h).
inline constexpr platform::Nanos endless_lease = 0;

inline bool is_opened_as_primary(const Region& region) {
  if (!is_opened(region, Opened::as_primary)) return false;
  const platform::Nanos end = region->node.lease_end.load();
  return end == endless_lease || platform::uptime() < end;
}

inline NodeMode node_mode(const Region& region) {
  if (!is_node(region)) return NodeMode::lone;
  const NodeSettings settings = node_settings(region);
  if (!settings.is_member())
    return region->node.term.load().value == 0 ? NodeMode::archived : NodeMode::former_member;
  if (settings.has(NodeSettings::confirms_alone))
    return is_opened_as_primary(region) ? NodeMode::lagging_primary : NodeMode::shut_primary;
  if (!settings.has(NodeSettings::by_quorum)) return NodeMode::lagging_standby;
  return is_opened(region, Opened::in_quorum) ? NodeMode::quorum_member : NodeMode::shut_quorum_member;
}

// Three ranges of modes, which take no look at the clock. From `former_member` on, the history is a cluster's. From `lagging_standby` on,
// only a relay's word confirms a commit.
inline bool is_of_cluster(const Region& region) {
  return is_node(region) && (node_settings(region).is_member() || region->node.term.load().value != 0);
}
inline bool awaits_relay(const Region& region) {
  return is_node(region) && node_settings(region).awaits_relay();
}
inline bool is_in_quorum(const Region& region) {
  if (!is_node(region)) return false;
  const NodeSettings settings = node_settings(region);
  return settings.awaits_relay() && settings.has(NodeSettings::by_quorum);
}

// Whether a rewrite has taken back the state at that position, or was half done there.
enum class Rewritten { no, yes, maybe };
inline Rewritten was_rewritten(const Region& region, LogPosition position) {
  const NodeState& node = region->node;
  const LogPosition ended = node.rewrite_ended.load();
  const auto [reached_to, from] = node.rewritten.load();
  if (position > LogPosition{from} && reached_to != no_position && (ended < reached_to || position < ended))
    return Rewritten::yes;
  return position < node.earlier_rewrites_ended.load() ? Rewritten::maybe : Rewritten::no;
}

}  // namespace wharf
