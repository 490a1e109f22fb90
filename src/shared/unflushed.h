#pragma once

#include <algorithm>

#include "shared/region.h"

namespace wharf {

// Those that are ordered and not yet durable. Only a hint.
inline uint64_t unflushed_commits(const Region& region) {
  const CommitNumber durable = region->flush.durable.point().commit;
  return std::max(region->log.indexed.point().commit, durable) - durable;
}

}  // namespace wharf
