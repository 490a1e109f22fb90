// A commit is *confirmed* once nothing can take it back. Only then may it be acknowledged, seen by a snapshot, a
// watcher or a backup, or stored in the main file. Staging and the reading of the log go by *durable* instead.
#pragma once

#include "shared/region.h"

namespace wharf {

// A database with no standbys confirms a commit as soon as its own disk has it.
inline LogPoint confirmed(const Region& region) {
  return region->flush.durable.point();
}

}  // namespace wharf
