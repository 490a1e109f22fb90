#include "net/sockets.h"

#include <netdb.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <charconv>
#include <memory>
#include <system_error>

namespace wharf::cluster {
namespace {

constexpr int socket_flags = SOCK_NONBLOCK | SOCK_CLOEXEC;

using Address = std::unique_ptr<addrinfo, decltype(&freeaddrinfo)>;

Address parse(const std::string& address) {
  const size_t colon = address.rfind(':');
  std::string host = address.substr(0, colon);
  const std::string port = colon == std::string::npos ? "" : address.substr(colon + 1);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  uint16_t port_number = 0;  // getaddrinfo would wrap one that is too large
  std::from_chars(port.data(), port.data() + port.size(), port_number);
  const addrinfo hints{.ai_flags = AI_NUMERICHOST | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (port_number == 0 || getaddrinfo(host.c_str(), port.c_str(), &hints, &found) != 0)
    throw Refused("'" + address + "' is not a numeric address with a port, such as 192.0.2.1:7420");
  return {found, freeaddrinfo};
}

void turn_on(const Descriptor& socket, int level, int option) {
  const int on = 1;
  if (setsockopt(socket.number(), level, option, &on, sizeof on) != 0) refuse_with_errno("set up a socket");
}

Descriptor socket_for(const Address& address) {
  Descriptor made(socket(address->ai_family, SOCK_STREAM | socket_flags, 0), "make a socket");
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

Descriptor listen_on(const std::string& address) {
  const Address parsed = parse(address);
  Descriptor listener = socket_for(parsed);
  turn_on(listener, SOL_SOCKET, SO_REUSEADDR);
  if (bind(listener.number(), parsed->ai_addr, parsed->ai_addrlen) != 0 ||
      listen(listener.number(), SOMAXCONN) != 0)
    refuse_with_errno("listen on " + address);
  return listener;
}

std::optional<Descriptor> accept_from(const Descriptor& listener) {
  const int accepted = accept4(listener.number(), nullptr, nullptr, socket_flags);
  if (accepted < 0 && (errno == EAGAIN || errno == ECONNABORTED)) return std::nullopt;
  return Descriptor(accepted, "accept a connection");
}

Descriptor dial(const std::string& address) {
  const Address parsed = parse(address);
  Descriptor dialled = socket_for(parsed);
  if (connect(dialled.number(), parsed->ai_addr, parsed->ai_addrlen) != 0 && errno != EINPROGRESS)
    refuse_with_errno("connect to " + address);
  return dialled;
}

}  // namespace wharf::cluster
