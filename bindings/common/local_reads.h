// Programs written for LMDB or SQLite can pass Wharf no option. They take Options::local_reads from WHARF_LOCAL_READS=1.
#pragma once

#include <cstdlib>
#include <string_view>

namespace wharf {

inline bool local_reads_from_environment() {
  const char* const setting = secure_getenv("WHARF_LOCAL_READS");
  return setting != nullptr && std::string_view(setting) == "1";
}

}  // namespace wharf
