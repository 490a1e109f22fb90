#include "net/sockets.h"

#include <netdb.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <charconv>
#include <cstring>
#include <memory>
#include <system_error>

namespace wharf::cluster {
namespace {

constexpr int socket_flags = SOCK_NONBLOCK | SOCK_CLOEXEC;

const sockaddr* place_of(const Endpoint& endpoint) {
  return reinterpret_cast<const sockaddr*>(&endpoint.place);
}

void turn_on(const Descriptor& socket, int level, int option) {
  const int on = 1;
  if (setsockopt(socket.number(), level, option, &on, sizeof on) != 0) refuse_with_errno("set up a socket");
}

Descriptor socket_for(const Endpoint& endpoint) {
  Descriptor made(socket(endpoint.place.ss_family, SOCK_STREAM | socket_flags, 0), "make a socket");
  turn_on(made, IPPROTO_TCP, TCP_NODELAY);  // which accepted sockets inherit
  return made;
}

}  // namespace

Descriptor::Descriptor(int number, const std::string& attempt) : number_(number) {
  if (number < 0) refuse_with_errno(attempt);
}

Descriptor::~Descriptor() {
  if (number_ >= 0) close(number_);
}

void refuse_with_errno(const std::string& attempt) {
  const int error = errno;
  throw Refused("cannot " + attempt + ": " + std::generic_category().message(error));
}

Address::Address(const std::string& text) {
  const size_t colon = text.rfind(':');
  host = text.substr(0, colon);
  if (colon != std::string::npos) port = text.substr(colon + 1);
  const bool is_bracketed = host.starts_with('[') && host.ends_with(']');
  if (is_bracketed) host = host.substr(1, host.size() - 2);
  uint16_t number = 0;  // getaddrinfo would wrap one that is too large
  const char* end = std::from_chars(port.data(), port.data() + port.size(), number).ptr;
  if (number == 0 || end != port.data() + port.size() || host.empty() ||
      (!is_bracketed && host.find(':') != std::string::npos))
    throw Refused("'" + text + "' is not a host and a port, such as quay.example:7420 or [2001:db8::1]:7420");
}

bool Endpoint::operator==(const Endpoint& other) const {
  return size == other.size && std::memcmp(place_of(*this), place_of(other), size) == 0;
}

std::vector<Endpoint> look_up(const std::string& address) {
  const Address parsed(address);
  const addrinfo hints{.ai_flags = AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* first = nullptr;
  if (const int error = getaddrinfo(parsed.host.c_str(), parsed.port.c_str(), &hints, &first); error != 0)
    throw Refused("cannot look up '" + parsed.host + "': " + gai_strerror(error));
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> owner(first, freeaddrinfo);
  std::vector<Endpoint> endpoints;
  for (const addrinfo* each = first; each != nullptr; each = each->ai_next) {
    Endpoint& endpoint = endpoints.emplace_back(Endpoint{.size = each->ai_addrlen});
    std::memcpy(&endpoint.place, each->ai_addr, each->ai_addrlen);
  }
  return endpoints;
}

// A name may stand for places that this host does not have, such as ::1 where IPv6 is off.
Descriptor listen_on(const std::string& address) {
  const std::vector<Endpoint> endpoints = look_up(address);
  for (auto endpoint = endpoints.begin();; ++endpoint) {
    Descriptor listener = socket_for(*endpoint);
    turn_on(listener, SOL_SOCKET, SO_REUSEADDR);
    if (bind(listener.number(), place_of(*endpoint), endpoint->size) == 0 &&
        listen(listener.number(), SOMAXCONN) == 0)
      return listener;
    if (errno != EADDRNOTAVAIL || endpoint + 1 == endpoints.end()) refuse_with_errno("listen on " + address);
  }
}

std::optional<Descriptor> accept_from(const Descriptor& listener) {
  for (;;) {
    const int accepted = accept4(listener.number(), nullptr, nullptr, socket_flags);
    if (accepted < 0 && errno == EAGAIN) return std::nullopt;
    if (accepted >= 0 || errno != ECONNABORTED) return Descriptor(accepted, "accept a connection");
  }
}

Descriptor dial(const Endpoint& endpoint) {
  Descriptor dialled = socket_for(endpoint);
  if (connect(dialled.number(), place_of(endpoint), endpoint.size) != 0 && errno != EINPROGRESS)
    refuse_with_errno("reach it");
  return dialled;
}

bool is_connected(int socket) {
  sockaddr_storage peer{};
  socklen_t size = sizeof peer;
  return getpeername(socket, reinterpret_cast<sockaddr*>(&peer), &size) == 0;
}

}  // namespace wharf::cluster
