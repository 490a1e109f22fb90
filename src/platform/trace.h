// Timed marks along a commit's way through a cluster. They compile to nothing without the CMake option WHARF_TRACE, and
// scripts/trace-commits reads them.
#pragma once

#include <cstdint>

namespace wharf::platform {

#ifdef WHARF_TRACE
// Each thread writes to a file of its own in the folder that $WHARF_TRACE names. `stage` has at most 8 letters.
void trace(const char* stage, uint64_t host, uint64_t subject, uint64_t detail) noexcept;
#else
constexpr void trace(const char* /*stage*/, uint64_t /*host*/, uint64_t /*subject*/,
                     uint64_t /*detail*/) noexcept {}
#endif

}  // namespace wharf::platform
