// The exit codes of `wharf` and wharf-relay.
#pragma once

#include "wharf/error.h"

namespace wharf::cli {

enum Exit {
  success = 0,
  absent = 1,
  has_problems = 1,
  bad_input = 2,
  damaged = 3,
  try_again = 4,
  system_error = 5,
  incompatible = 6,
  outcome_unknown = 7,
  left_log = 8,
  feed_expired = 9,
  interrupted = 130,
  output_closed = 141,
};

inline Exit exit_for(Errc code) {
  switch (code) {
    case Errc::not_found:
      return absent;
    case Errc::invalid_argument:
    case Errc::limit_exceeded:
    case Errc::constraint:
    case Errc::not_primary:
      return bad_input;
    case Errc::corrupt:
      return damaged;
    case Errc::busy:
    case Errc::conflict:
    case Errc::snapshot_expired:
      return try_again;
    case Errc::incompatible:
      return incompatible;
    case Errc::outcome_unknown:
      return outcome_unknown;
    case Errc::feed_expired:
      return feed_expired;
    case Errc::interrupted:
      return interrupted;
    default:
      return system_error;
  }
}

}  // namespace wharf::cli
