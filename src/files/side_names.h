// The names of the files beside a database. None may be one that SQLite uses ("-wal", "-shm", "-journal"), since a
// SQLite program that is pointed at the database deletes those, nor end in "log", which cleaning scripts look for.
// The names that earlier formats used are in legacy/.
#pragma once

#include <iomanip>

#include "base/checksum.h"
#include "platform/path.h"

namespace wharf {

inline constexpr const char* log_ending = "-commits";

// `suffix` is the in-use mark's. A name that would be too long is shortened, with a hash of the whole.
inline platform::Path log_path(const platform::Path& main, uint32_t suffix = 0) {
  if (suffix == 0) return platform::sibling_path(main, log_ending);
  return platform::sibling_path(main,
                                concat(log_ending, "-", std::hex, std::setfill('0'), std::setw(8), suffix));
}

inline constexpr const char* note_ending = "-note";

inline platform::Path note_path(const platform::Path& main) {
  return platform::sibling_path(main, note_ending);
}

// A socket, which many tools fail to copy. The dot keeps it from `*` and `DB*`. It is short, to fit in an address.
inline platform::Path door_path(const platform::Path& main) {
  constexpr size_t name_bytes_max = 64;
  const std::string_view name = main.name();
  if (name.size() <= name_bytes_max) return main.with_name(concat(".", name, "-door"));
  return main.with_name(concat(".wharf-", std::hex, checksum(name), "-door"));
}

}  // namespace wharf
