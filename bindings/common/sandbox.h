// Programs written for LMDB or SQLite can pass Wharf no option, so a sandbox without sockets sets WHARF_NO_SOCKET.
#pragma once

#include <cstdlib>
#include <string_view>

namespace wharf {

inline bool sandbox_allows_sockets() {
  const char* const no_socket = secure_getenv("WHARF_NO_SOCKET");
  return no_socket == nullptr || *no_socket == '\0' || std::string_view(no_socket) == "0";
}

}  // namespace wharf
