// Builds a database from an archive's base and log.
#pragma once

#include <filesystem>

#include "archive/goal.h"
#include "archive/hold.h"
#include "wharf/operations.h"

namespace wharf::archive {

struct RestoreRequest {
  std::filesystem::path target;
  Goal goal{};
  RestoreOptions options{};
  Log log{};
  size_t memory_bytes = 256 << 20;  // for the log's changes, at most
};

uint64_t memory_for_restore();  // the least of the machine's, the container's and `ulimit -d`

// It goes round damage where another base or object allows, and logs that. Errors are as for find_goal.
Landmark restore(Store& store, const RestoreRequest& request);

}  // namespace wharf::archive
