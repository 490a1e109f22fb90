#pragma once

#include "common/label.h"
#include "common/local_reads.h"
#include "common/sandbox.h"
#include "wharf/options.h"

namespace wharf::lmdb {

// LMDB's calls have no timeout.
inline Options engine_options(bool read_only = false) {
  return {.read_only = read_only,
          .timeout = std::chrono::nanoseconds::max(),
          .use_socket = sandbox_allows_sockets(),
          .local_reads = local_reads_from_environment(),
          .label = label_from_environment()};
}

}  // namespace wharf::lmdb
