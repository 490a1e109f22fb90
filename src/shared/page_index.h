// The shared index from a page to its newest log entry.
//
// It is a fixed table, however large the database. A bucket links to the newest entry of any page that
// falls in it, and that entry links to the newest entries of the others, its neighbours. A bucket's
// position only grows, so installing an entry late or twice does nothing. A link below the horizon
// means "see the main file", so a reset clears nothing.
#pragma once

#include "shared/region.h"

namespace wharf {

// Leads to one log entry.
struct Link {
  LogPosition position{};
  StagedAt staged = 0;  // meaningful only while the entry is not durable
  uint32_t page = 0;
};

struct Bucket {
  Link newest;
  bool has_neighbours = false;
};

inline Bucket load_bucket(const Region& region, uint32_t page) {
  const Pair pair = region.bucket(page).load();
  return {{pair.key, static_cast<StagedAt>(pair.value), static_cast<uint32_t>(pair.value >> 33)},
          (pair.value >> 32 & 1) != 0};
}

inline void install_bucket(const Region& region, const Bucket& bucket) {
  const Link& link = bucket.newest;
  const uint64_t value = uint64_t{link.page} << 33 | uint64_t{bucket.has_neighbours} << 32 | link.staged;
  region->buckets_used.raise((link.page & (region.header().index_buckets - 1)) + 1);
  region.bucket(link.page).raise({link.position, value});
}

}  // namespace wharf
