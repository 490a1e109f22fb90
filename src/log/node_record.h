// On a node of a cluster, every opening, commit and reset ends with a *trailer*, which says all that the node is as of that
// record. So a recovery needs only the last, and no reset can make it forget. A closed file has the same in its mark.
#pragma once

#include <functional>
#include <optional>

#include "log/clock.h"
#include "shared/node.h"

namespace wharf {

inline constexpr uint32_t node_feature = 1;  // in an opening, and in the closed mark
// In an opening and in either mark, while the database is a cluster's member. It keeps out releases before 0.8, which would answer
// and commit before the relay had opened the session.
inline constexpr uint32_t member_feature = 2;
// Beside node_feature: an UptimeTrailer follows each trailer. Releases before 0.8 wrote none.
inline constexpr uint32_t uptime_feature = 4;
inline constexpr uint32_t node_features = node_feature | uptime_feature;

inline uint32_t member_flag(NodeSettings settings) {
  return settings.is_member() ? member_feature : 0;
}

struct NodeRecord {
  // Of the last commit (replica/replica.h). During a rewrite these are instead the position after which the log is being
  // replaced, and the number that an undo goes back to.
  uint64_t term = 0;
  uint64_t digest = 0;
  NodeSettings settings;
};

inline NodeRecord standby_record(uint64_t term, uint64_t digest, bool by_quorum) {
  return {term, digest, {NodeSettings::is_node | (by_quorum ? NodeSettings::by_quorum : 0)}};
}

struct NodeTrailer {
  NodeRecord node;
  CommitNumber confirmed = 0;  // or released, so it may be the record's own number
  uint64_t commit_bytes = 0;   // of all the commits before it, roughly; see log/kept_segments.h
};
static_assert(sizeof(NodeTrailer) == 40);  // less than an entry, so the loop over those passes it by

// When the record was made, by the host that made it first. Its header has the date.
struct UptimeTrailer {
  static constexpr uint32_t mark_value = UINT32_MAX;

  uint32_t mark = mark_value;  // where an entry has its size, so it ends the loop over those
  uint32_t spare = 0;
  Uptime uptime;
};
inline constexpr uint32_t trailer_bytes = sizeof(NodeTrailer) + sizeof(UptimeTrailer);

// What a record says of the history. A relay's records change it from what would follow from the record before.
struct NodeStep {
  CommitNumber number = 0;
  NodeTrailer trailer;
  std::optional<ClockReading> clock{};  // if another node made the commit
};
using NodeEdit = std::function<void(NodeStep&)>;

uint64_t boot_of(const Region& region);  // the same for all who share the region
// What a record that this node made now would say.
ClockReading read_clock(const Region& region);

// As of the last record that was indexed. If the head moves meanwhile, it may be a mixture.
NodeRecord node_record(const Region& region);
// For a record that directly follows that one. It has so many `commits`, and lacks only its trailer.
NodeStep next_step(const Region& region, ByteSpan record, uint32_t commits, const NodeEdit* edit);

// Part of indexing a record that ends at `end`. Anyone may repeat it, at any later time.
void install_trailer(const Region& region, LogPoint end, const NodeTrailer& trailer);

}  // namespace wharf
