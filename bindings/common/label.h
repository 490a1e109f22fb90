// The command, and programs written for LMDB or SQLite, can pass Wharf no option. They take Options::label from WHARF_LABEL.
#pragma once

#include <cstdlib>
#include <string>

namespace wharf {

inline std::string label_from_environment() {
  const char* const label = secure_getenv("WHARF_LABEL");
  return label != nullptr ? label : "";
}

}  // namespace wharf
