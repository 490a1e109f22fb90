// The bodies of the gateway's processes.
#pragma once

#include "gateway/board.h"

namespace bench::gateway {

// Serves one scanner's, billing's or customs worker's arrivals until it is killed. With `only_container`,
// every transaction is on that one.
[[noreturn]] void run_writer(Board& board, size_t worker, Connection& connection,
                             std::optional<uint64_t> only_container = std::nullopt);

// Makes one report from one snapshot, and checks it. With `keep_open` it then holds that until it is killed.
void run_report(Board& board, size_t worker, Connection& connection, uint64_t duration_ns,
                bool keep_open = false);

}  // namespace bench::gateway
