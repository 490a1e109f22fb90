#pragma once

#include "common/environment.h"
#include "common/label.h"
#include "lmdb/cluster_wait.h"
#include "wharf/options.h"

namespace wharf::lmdb {

// LMDB's calls have no timeout.
inline Options engine_options(bool read_only = false) {
  return {.read_only = read_only,
          .timeout = std::chrono::nanoseconds::max(),
          .interrupted = is_snapshot_overdue,
          .allow_network_file_system = environment_allows_network_file_system(),
          .use_socket = sandbox_allows_sockets(),
          .local_reads = local_reads_from_environment(),
          .label = label_from_environment()};
}

}  // namespace wharf::lmdb
