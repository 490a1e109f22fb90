// What the protocol needs of its own host so that programs on a standby can write. src/txn/forward/link.h has the whole contract.
// Only the two ends understand what they send each other. No call waits.
#pragma once

#include <optional>
#include <vector>

#include "protocol/point.h"

namespace wharf::cluster {

using Packets = std::vector<std::string>;

class Forwarding {
 public:
  virtual ~Forwarding() = default;

  // The standby's end.
  virtual void
  expect_route() = 0;  // from now on, fresh reads wait until one has settled whatever this host had sent
  virtual void allow(bool is_allowed) = 0;
  virtual void begin_route() = 0;
  virtual void lose_route() = 0;
  // It is called in every step, since it also tells programs of the commits that have arrived.
  virtual Packets take_requests(size_t bytes_max) = 0;   // the last may pass that
  virtual void deliver(const std::string& verdict) = 0;  // throws Refused

  // The primary's end, which has an applier for each host.
  struct Progress {
    Packets verdicts;          // since the last call
    uint64_t bytes_taken = 0;  // of all the requests that it was given, by weight_of
    std::optional<std::string> failure;
  };
  virtual void start_applier(const Name& host, bool may_write) = 0;  // throws Refused
  virtual void stop_applier(const Name& host) = 0;
  virtual void apply(const Name& host, Packets requests) = 0;
  virtual Progress progress_of(const Name& host) = 0;
};

// What they count for in a window. An empty one is not free, since it takes room in a queue.
inline uint64_t weight_of(const Packets& packets) {
  uint64_t bytes = 0;
  for (const std::string& packet : packets) bytes += sizeof(std::string) + packet.size();
  return bytes;
}

}  // namespace wharf::cluster
