#pragma once

#include <cstdlib>
#include <string_view>

#include "wharf/options.h"

namespace wharf::lmdb {

// LMDB's calls have no timeout. Its programs can pass no option, so a sandbox without sockets sets WHARF_NO_SOCKET.
inline Options engine_options(bool read_only = false) {
  const char* const no_socket = secure_getenv("WHARF_NO_SOCKET");
  return {.read_only = read_only,
          .timeout = std::chrono::nanoseconds::max(),
          .use_socket = no_socket == nullptr || *no_socket == '\0' || std::string_view(no_socket) == "0"};
}

}  // namespace wharf::lmdb
