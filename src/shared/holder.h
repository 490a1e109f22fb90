#pragma once

#include "shared/region.h"

namespace wharf {

// A part of a message about a wait, such as " (the flusher is python3[7] on ...)". It is empty if nobody holds the lease,
// and costs nothing unless the message is made.
struct HolderOf {
  const Region& region;
  const LeaseWord& lease;
  const char* role;

  friend std::ostream& operator<<(std::ostream& text, const HolderOf& part) {
    const std::optional<uint32_t> slot = Lease::holder(part.lease);
    return slot ? text << " (the " << part.role << " is " << part.region.diag().describe_owner(*slot) << ")"
                : text;
  }
};

inline HolderOf the_committer(const Region& region) {
  return {region, region->commit.turn, "committer"};
}

inline HolderOf the_flusher(const Region& region) {
  return {region, region->flush.turn, "flusher"};
}

inline HolderOf the_checkpointer(const Region& region) {
  return {region, region->checkpoint.turn, "checkpointer"};
}

}  // namespace wharf
