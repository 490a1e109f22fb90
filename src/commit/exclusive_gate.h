// The one real lock: while a lane holds it, no other orders a commit.
//
// A taker sets GateState::holder and then bumps the head; a committer reads the head and then checks for a
// holder. So a committer that missed the holder fails its compare-and-swap. Anyone may clear the word
// once the holder is proven dead. GateState::heir is a hint that keeps a long waiter from starving: new
// takers hold back for it, but only for a moment.
#pragma once

#include "shared/deadline.h"
#include "shared/region.h"

namespace wharf {

class ExclusiveGate {
 public:
  ExclusiveGate(const Region& region, uint32_t slot);

  void acquire(const Deadline& deadline);
  void release() noexcept;

  bool closed_to_me() const { return !held_ && region_->gate.holder.load() != 0; }
  // Waits until it is open. Call stop_waiting once the commit has been tried.
  void wait_until_open(const Deadline& deadline);
  void stop_waiting() noexcept;

  static std::optional<uint32_t> holder(const Region& region);

 private:
  void sleep_while_held(uint64_t holder, const Deadline& deadline);
  void make_way_for_heir();

  const Region& region_;
  uint64_t name_;  // the low half of our incarnation, and our slot plus one
  bool held_ = false;
  bool heir_ = false;
  platform::Nanos waiting_since_ = 0;
};

}  // namespace wharf
