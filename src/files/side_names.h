// The names of the files beside a database. None may be one that SQLite uses ("-wal", "-shm", "-journal"), since a
// SQLite program that is pointed at the database deletes those, nor end in "log", which cleaning scripts look for.
// The names that earlier formats used are in legacy/.
#pragma once

#include <iomanip>

#include "platform/path.h"

namespace wharf {

inline constexpr const char* log_ending = "-commits";

// `suffix` is the in-use mark's. A name that would be too long is shortened, with a hash of the whole.
inline platform::Path log_path(const platform::Path& main, uint32_t suffix = 0) {
  if (suffix == 0) return platform::sibling_path(main, log_ending);
  return platform::sibling_path(main,
                                concat(log_ending, "-", std::hex, std::setfill('0'), std::setw(8), suffix));
}

}  // namespace wharf
