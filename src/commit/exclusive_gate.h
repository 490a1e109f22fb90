// The one real lock: while a lane holds it, no other orders a commit.
//
// A taker sets GateState::holder and then bumps the head; a committer reads the head and then checks for a
// holder. So a committer that missed the holder fails its compare-and-swap. Anyone may clear the word
// once the holder is dead or dying. A dying one may run on for an instant, so it too checks the word after
// reading the head. GateState::heir is a hint that keeps a long waiter from starving: new
// takers hold back for it, but only for a moment, which grows to 128 ms if it keeps being too short.
#pragma once

#include "platform/lifeline.h"
#include "shared/deadline.h"
#include "shared/region.h"

namespace wharf {

// Shows a handle's death at once, while any of its lanes has the gate or asks for it. Thread-safe.
class HandleLifeline {
 public:
  explicit HandleLifeline(const Region& region) : region_(region) {}

  uint32_t hold();  // returns the slot that has its word
  void release() noexcept { lifeline_->release(); }

 private:
  const Region& region_;
  platform::Mutex mutex_;
  std::optional<OwnSlot> slot_;
  std::optional<platform::Lifeline> lifeline_;
};

class ExclusiveGate {
 public:
  ExclusiveGate(const Region& region, HandleLifeline& lifeline, uint32_t slot);

  void acquire(const Deadline& deadline);
  void release() noexcept;

  bool closed_to_me() const {
    const uint64_t holder = region_->gate.holder.load();
    if (held_as_ != 0 && holder != held_as_) fail_taken_for_dead();
    return holder != held_as_;
  }
  // Waits until it is open. Call stop_waiting once the commit has been tried.
  void wait_until_open(const Deadline& deadline);
  void stop_waiting() noexcept;

  static std::optional<uint32_t> holder(const Region& region);

 private:
  void sleep_while_held(uint64_t holder, const Deadline& deadline);
  void become_heir();
  void make_way_for_heir(const Deadline& deadline);
  bool is_dead(uint64_t holder) const;
  [[noreturn]] void fail_taken_for_dead() const;

  const Region& region_;
  HandleLifeline& lifeline_;
  uint64_t name_;         // the low half of our incarnation, and our slot plus one
  uint64_t held_as_ = 0;  // the name, with the lifeline's slot from bit 16
  uint64_t heir_as_ = 0;  // the name, with the doublings of patience that it asks for from bit 16
  uint64_t heir_doublings_ = 0;
  platform::Nanos waiting_since_ = 0;
};

}  // namespace wharf
