// This program defines fdatasync and fsync itself, so the syncs of every engine pass through it.
#pragma once

#include <cstdint>
#include <functional>

namespace bench {

// Makes each sync, here and in processes forked later, last at least this long.
void slow_syncs_to(uint64_t duration_ns);

// Calls `observer` after each sync of this process. Set it before opening a database.
void observe_syncs(std::function<void(int file, uint64_t begin_ns, uint64_t end_ns)> observer);

}  // namespace bench
