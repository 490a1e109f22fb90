// Programs written for LMDB or SQLite can pass Wharf no option, so they take these from the environment.
#pragma once

#include <cstdlib>
#include <string_view>

namespace wharf {

inline std::string_view setting_of(const char* variable) {
  const char* const setting = secure_getenv(variable);
  return setting != nullptr ? setting : "";
}

inline bool sandbox_allows_sockets() {
  const std::string_view no_socket = setting_of("WHARF_NO_SOCKET");
  return no_socket.empty() || no_socket == "0";
}

// These two weaken a promise, so nothing but a 1 turns them on.
inline bool local_reads_from_environment() {
  return setting_of("WHARF_LOCAL_READS") == "1";
}

inline bool environment_allows_network_file_system() {
  return setting_of("WHARF_ALLOW_NETWORK_FILE_SYSTEM") == "1";
}

}  // namespace wharf
