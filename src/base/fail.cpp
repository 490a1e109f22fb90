#include "base/fail.h"

#include <cstdio>
#include <cstdlib>

namespace wharf {

std::string_view to_string(Errc code) noexcept {
  switch (code) {
    case Errc::conflict:
      return "conflict";
    case Errc::busy:
      return "busy";
    case Errc::no_space:
      return "no_space";
    case Errc::outcome_unknown:
      return "outcome_unknown";
    case Errc::snapshot_expired:
      return "snapshot_expired";
    case Errc::corrupt:
      return "corrupt";
    case Errc::limit_exceeded:
      return "limit_exceeded";
    case Errc::invalid_argument:
      return "invalid_argument";
    case Errc::not_found:
      return "not_found";
    case Errc::read_only:
      return "read_only";
    case Errc::incompatible:
      return "incompatible";
    case Errc::interrupted:
      return "interrupted";
    case Errc::io:
      return "io";
  }
  return "unknown";
}

void invariant_failed(const char* condition, const char* file, int line) {
  std::fprintf(stderr, "wharf: internal error at %s:%d: %s\n", file, line, condition);
  std::abort();
}

}  // namespace wharf
