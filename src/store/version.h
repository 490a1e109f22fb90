// A version is one state of a page, stored as the change from another. In a bundle that other is the state
// before it, and in a group's past it is the state after.
#pragma once

#include <string>
#include <vector>

#include "base/page.h"
#include "log/overlay.h"

namespace wharf {

struct VersionHeader {
  enum Kind : uint8_t {
    delta,
    whole,  // a delta from zeros
  };

  Kind kind = delta;
  LogPosition stamp{};
  uint64_t page_checksum = 0;  // of the result

  bool operator==(const VersionHeader&) const = default;
};

struct Version {
  VersionHeader header;
  std::string delta;  // log/delta.h

  bool operator==(const Version&) const = default;
};
using Versions = std::vector<Version>;  // of one page, in the order in which they are applied

// Nothing is verified: if the page was not the state that the version rests on, the result fails its
// checksum.
void apply_version(const VersionHeader& version, ByteSpan delta, PageId id, MutableBytes page);
// The version that turns the page `from` into `to`.
Version version_between(ByteSpan from, ByteSpan to);
Version whole_version(ByteSpan page);

// The open snapshots, in rising order.
class Snapshots {
 public:
  Snapshots() = default;
  explicit Snapshots(std::vector<LogPosition> positions);
  // There is also one at each position after `first`, which is among them, up to `last`.
  void add_stretch(LogPosition first, LogPosition last) { stretches_.emplace_back(first, last); }

  std::span<const LogPosition> positions() const { return positions_; }
  LogPosition oldest() const { return positions_.empty() ? last_position : positions_.front(); }
  // Whether any sees the version with the first stamp, and not that with the second.
  bool any_between(LogPosition older, LogPosition newer) const;
  bool all_see(LogPosition stamp) const { return stamp < oldest(); }

 private:
  std::vector<LogPosition> positions_;
  std::vector<std::pair<LogPosition, LogPosition>> stretches_;
};

// These take a page's versions oldest first.

// Makes one version of each series that no snapshot falls within. So what none sees goes, whatever its age.
void join_versions(Versions& versions, const Snapshots& snapshots, Overlay& scratch);
// Whether any reader needs what was stored of the page before them.
bool need_older(const Versions& versions, const Snapshots& snapshots);

// Applies them to the page, and changes `past` to lead from the result back to each older state that a
// snapshot sees, and to no other. A page with no earlier state is given as zeros.
void advance_page(MutableBytes page, PageId id, const Versions& versions, Versions& past,
                  const Snapshots& snapshots, Overlay& scratch);

}  // namespace wharf
