// Checking an archive, and removing what is no longer wanted. Both work beside archivers and restores.
#pragma once

#include <chrono>

#include "archive/catalog.h"
#include "archive/hold.h"
#include "wharf/operations.h"

namespace wharf::archive {

// A listing whose damage and gaps are not the work of a pruning that is under way.
Catalog survey(Store& store);
// The same, after reading every base and log object, so that the catalog knows all the damage. It holds up pruning meanwhile.
Catalog verify(
    Store& store, const OnProgress& on_progress, const Log& log = [](const std::string& /*line*/) {});

struct Pruned {
  uint64_t objects = 0;
  uint64_t bytes = 0;
  uint64_t held_objects = 0;   // that would have gone too, but for a hold or a write that may be under way
  uint64_t uncut_objects = 0;  // that stay whole, though they begin before the oldest base
  uint64_t histories = 0;      // that stay since each could be the latest
};

// Leaves every moment from `since` on as restorable as it was, and in any case each commit that "the latest" could mean.
Pruned prune(Store& store, RecordTime since, bool is_dry_run);
// The same for the moments that are not yet so old by the odometer.
Pruned prune(Store& store, std::chrono::milliseconds keep, bool is_dry_run);

}  // namespace wharf::archive
