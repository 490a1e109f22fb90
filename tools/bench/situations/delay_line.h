#pragma once

#include <cstdint>
#include <span>

namespace bench::gateway {

// Stands for a longer network on loopback, and never returns. Each connection to the port of one of the `entrances` is
// passed on to that of the exit with the same index, and all bytes are held back for the delay. Both are bound sockets.
// It sleeps until just before bytes are due. A process that always spun would lose its core for milliseconds on a busy machine.
[[noreturn]] void run_delay_line(std::span<const int> entrances, std::span<const int> exits,
                                 uint64_t delay_ns);

}  // namespace bench::gateway
