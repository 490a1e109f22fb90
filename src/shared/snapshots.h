// How a snapshot is made known to checkpoints, and how they find all that are open.
//
// A member of the session stores its position in its slot. An onlooker (shared/lookout.h) instead holds a shared byte lock
// on the main file, whose place spells out the position. That ends with its process, as a slot does, and the kernel orders
// taking it and looking for it, as the processor orders a store and a load. It also outlasts any session.
#pragma once

#include <optional>
#include <set>
#include <vector>

#include "shared/region.h"

namespace wharf {

// One onlooker's locks. For one thread at a time.
//
// The kernel names only one of the locks on a byte, so one shared lock could hide another. Hence each lies in a *berth*, a
// range of bytes that its holder has claimed, and has then found empty.
//
// Anyone who may read the file could still lock a whole berth. So each snapshot also has a *pin*, a single byte in a range
// that is in the order of positions. A lock that hides a pin counts as a snapshot at every position that it covers.
class SnapshotLocks {
 public:
  explicit SnapshotLocks(const platform::File& main) : main_(main) {}

  uint32_t lock(LogPosition position);  // returns its berth
  void unlock(LogPosition position, uint32_t berth) noexcept;

 private:
  uint32_t claim_berth();

  const platform::File& main_;
  std::vector<uint32_t> claimed_;
  std::vector<uint32_t> free_;  // of those
  std::multiset<uint64_t> pins_;
};

struct OpenSnapshot {
  LogPosition position;
  std::optional<uint32_t> slot;    // an onlooker has none
  platform::Nanos age;             // for reports
  LogPosition through = position;  // there may be one at every position up to this
};

// Those of live handles, from `begin` up to `end`. It finds each that was posted before the call and is not
// withdrawn during it. Where onlookers have many, one result may stand for several. `main` is a description of the main file that holds no lock.
std::vector<OpenSnapshot> find_snapshots(const Region& region, const platform::File& main,
                                         LogPosition begin = no_position, LogPosition end = last_position);

}  // namespace wharf
