// Preloaded into a relay, which can then connect to no port but WHARF_REACHABLE_PORT.
#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): libc's names are reserved
extern "C" __attribute__((visibility("default"))) int connect(int socket, const sockaddr* place,
                                                              socklen_t size) {
  const char* const reachable = std::getenv("WHARF_REACHABLE_PORT");
  const bool has_port =
      place->sa_family == AF_INET || place->sa_family == AF_INET6;  // at the same offset in both
  if (has_port && reachable != nullptr &&
      ntohs(reinterpret_cast<const sockaddr_in*>(place)->sin_port) != std::strtol(reachable, nullptr, 10)) {
    errno = ENETUNREACH;
    return -1;
  }
  return static_cast<int>(syscall(SYS_connect, socket, place, size));
}
