// Limits how many committers compete for the turn at once; the rest sleep, and are woken in order.
//
// With hundreds of processes, those who spin for the turn crowd out its holder, and their rehearsals go
// stale while they wait. Each place is a lease, so one that a stopped process holds is soon taken over.
#pragma once

#include <deque>

#include "shared/region.h"

namespace wharf {

class Lobby {
 public:
  Lobby(const Region& region, uint32_t slot);

  void enter();
  void leave() noexcept;

 private:
  bool try_enter();
  uint32_t places_taken() const;

  const Region& region_;
  std::deque<Lease> places_;
  size_t place_;
};

}  // namespace wharf
