// TCP sockets that never block. An address is a host and a port, as in quay.example:7420, 192.0.2.1:7420 or
// [2001:db8::1]:7420. Everything here throws Refused.
#pragma once

#include <sys/socket.h>

#include <optional>
#include <vector>

#include "protocol/point.h"

namespace wharf::cluster {

class Descriptor {
 public:
  // Takes what a system call returned, and throws with `attempt` and errno if that failed.
  Descriptor(int number, const std::string& attempt);
  Descriptor(Descriptor&& other) noexcept : number_(std::exchange(other.number_, -1)) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~Descriptor();

  int number() const { return number_; }
  int release() { return std::exchange(number_, -1); }  // to a new owner

 private:
  int number_;
};

// Says that `attempt` failed with errno.
[[noreturn]] void refuse_with_errno(const std::string& attempt);

struct Address {
  std::string host;
  std::string port;

  explicit Address(const std::string& text);
};

// One of the places that an address stands for.
struct Endpoint {
  sockaddr_storage place;
  socklen_t size;

  bool operator==(const Endpoint& other) const;
};

// At least one. For a host's name it may wait for seconds.
std::vector<Endpoint> look_up(const std::string& address);

Descriptor listen_on(const std::string& address);
// None if nobody is waiting.
std::optional<Descriptor> accept_from(const Descriptor& listener);
// Only starts to connect. A later failure shows when the socket is used.
Descriptor dial(const Endpoint& endpoint);
bool is_connected(int socket);

}  // namespace wharf::cluster
