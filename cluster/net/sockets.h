// TCP sockets that never block. An address is numeric, as in 192.0.2.1:7420 or [2001:db8::1]:7420, because looking
// up a name could hold up the heartbeats. Everything here throws Refused.
#pragma once

#include <optional>

#include "protocol/point.h"

namespace wharf::cluster {

class Descriptor {
 public:
  // Takes what a system call returned, and throws with `attempt` and errno if that failed.
  Descriptor(int number, const std::string& attempt);
  Descriptor(Descriptor&& other) noexcept : number_(std::exchange(other.number_, -1)) {}
  ~Descriptor();

  int number() const { return number_; }

 private:
  int number_;
};

// Says that `attempt` failed with errno.
[[noreturn]] void refuse_with_errno(const std::string& attempt);

Descriptor listen_on(const std::string& address);
// None if nobody is waiting.
std::optional<Descriptor> accept_from(const Descriptor& listener);
// Only starts to connect. A later failure shows when the socket is used.
Descriptor dial(const std::string& address);

}  // namespace wharf::cluster
