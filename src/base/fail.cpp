#include "base/fail.h"

#include <array>
#include <cstdio>
#include <cstdlib>

namespace wharf {

std::string_view to_string(Errc code) noexcept {
  static constexpr auto names = std::to_array<std::string_view>(
      {"conflict", "busy", "no_space", "outcome_unknown", "snapshot_expired", "corrupt", "limit_exceeded",
       "invalid_argument", "not_found", "read_only", "incompatible", "interrupted", "io", "constraint",
       "feed_expired", "not_primary"});
  static_assert(names.size() == static_cast<size_t>(Errc::not_primary));
  const size_t index = static_cast<size_t>(code) - 1;
  return index < names.size() ? names[index] : "unknown";
}

void invariant_failed(const char* condition, const char* file, int line) {
  std::fprintf(stderr, "wharf: internal error at %s:%d: %s\n", file, line, condition);
  std::abort();
}

}  // namespace wharf
