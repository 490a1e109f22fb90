#pragma once

#include <cstdlib>
#include <string>

namespace wharf::platform {

// Empty if it is not set. Set-user-id programs read it too, so it must only ever make the engine stricter.
inline std::string environment_variable(const char* name) {
  const char* const value = std::getenv(name);
  return value == nullptr ? "" : value;
}

}  // namespace wharf::platform
