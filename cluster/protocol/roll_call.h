// What the hosts of a cluster without etcd tell each other as they greet, and what a relay's loop does with that.
#pragma once

#include <algorithm>
#include <vector>

#include "protocol/context.h"

namespace wharf::cluster {

struct Standing {
  bool leads = false;    // the operator has made it the primary
  bool is_open = false;  // and its run is open
  bool is_sure = false;  // it has a database, which is not known to be an older one than it once had
  uint64_t term = 0;     // these two are of its last commit, and 0 if it has none
  uint64_t number = 0;

  bool operator==(const Standing&) const = default;
};

// Any greeting is one, whichever end dialled.
struct Answer {
  Name from;
  std::string address;  // at which it says that it can be reached
  std::string dialled;  // empty if it was the one to dial
  Standing standing;
  bool is_in_quorum = false;
  Time asked_at{};           // when the connection was made
  bool has_primary = false;  // it has a link to one that has lately shown life, or is being promoted
  uint64_t known_term = 0;   // the latest that it has heard of, which need not be its own

  uint64_t latest_term() const { return std::max(standing.term, known_term); }
};

// The host, as the loop sees it.
class RollCallHost {
 public:
  virtual ~RollCallHost() = default;

  virtual Standing standing() const = 0;  // but for `leads`, which the loop knows
  virtual uint64_t known_term() const = 0;
  virtual std::vector<std::string> addresses_to_ask(Time now) = 0;  // each is greeted once, and left
  virtual void hear(const Answer& answer) = 0;
  // Before a standby's link to this open primary carries anything. Throws Refused.
  virtual void admit(const Name& standby) = 0;
  // Any caller may be a host that asks before its promotion. The first is for each turn in which the loop has accepted every caller
  // that waited, and answered all that they had sent. The second is for one that it has hung up on, and not greeted.
  virtual void note_callers_served() = 0;
  virtual void note_caller_dropped() = 0;
};

}  // namespace wharf::cluster
