// A version is one page's change from its version before.
#pragma once

#include <string>
#include <vector>

#include "base/page.h"
#include "log/overlay.h"

namespace wharf {

struct VersionHeader {
  enum Kind : uint8_t {
    delta,
    whole,      // a delta from zeros
    discarded,  // the page reads as damaged from here on, until a whole version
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
using Versions = std::vector<Version>;  // of one page, oldest first

// Nothing is verified: if the page was not the version before, the result fails its checksum.
void apply_version(const VersionHeader& version, ByteSpan delta, PageId id, MutableBytes page);

// The open snapshots, in rising order.
class Snapshots {
 public:
  Snapshots() = default;
  explicit Snapshots(std::vector<LogPosition> positions);

  LogPosition oldest() const { return positions_.empty() ? last_position : positions_.front(); }
  // Whether any sees the version with the first stamp, and not that with the second.
  bool any_between(LogPosition older, LogPosition newer) const;

 private:
  std::vector<LogPosition> positions_;
};

// Makes one version of each series that no snapshot falls within. So what none sees goes, whatever its age.
void join_versions(Versions& versions, const Snapshots& snapshots, Overlay& scratch);

}  // namespace wharf
