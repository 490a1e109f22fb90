// Dials addresses without waiting for a name server, which could hold up the heartbeats.
#pragma once

#include <future>
#include <map>

#include "net/sockets.h"

namespace wharf::cluster {

// Calls look_up on a thread of its own. The answer holds any failure.
std::future<std::vector<Endpoint>> start_look_up(const std::string& address);

class Dialer {
 public:
  // None while the address is being looked up. Each call tries the next of the places that it stands for, and after
  // the last it is looked up again. Throws Refused.
  std::optional<Descriptor> dial(const std::string& address);

 private:
  struct Entry {
    std::future<std::vector<Endpoint>> answer;
    std::vector<Endpoint> endpoints;  // by the last answer, so they outlast a name server that fails
    size_t tried = 0;
  };

  std::map<std::string, Entry> entries_;
};

}  // namespace wharf::cluster
