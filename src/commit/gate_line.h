// Where exclusive transactions wait for the gate: asleep, and in the order of their coming.
//
// The line is a hint. Whoever leaves its front wakes the next few, so that one of them is running by the time that it
// is needed. If the gate stands open and the line still, any waiter moves the line on, past those who have stopped. One
// who was passed over counts as being at the front from then on.
#pragma once

#include "shared/region.h"
#include "shared/sighting.h"
#include "shared/waiter.h"

namespace wharf {

// A place in it, from asking for the gate until letting go of it or giving up.
class GatePlace {
 public:
  explicit GatePlace(const Region& region);
  GatePlace(GatePlace&& other) noexcept;
  GatePlace& operator=(const GatePlace&) = delete;
  ~GatePlace();

  bool is_at_front() const { return ticket_ <= line_.front.load(); }
  bool is_near_front() const { return ticket_ <= line_.front.load() + awake_behind_front; }
  // Sleeps until the line may have moved, or moves it. The caller then looks again.
  void rest(const Deadline& deadline);
  bool is_probe_due() { return is_near_front() || waiter_.is_probe_due(); }

 private:
  static constexpr uint64_t awake_behind_front = 2;

  LineState::Seat& seat_of(uint64_t ticket) const { return line_.seats[ticket % line_.seats.size()]; }
  void move_front_to(uint64_t ticket) const;

  const Region& region_;
  LineState& line_;
  uint64_t ticket_;
  Waiter waiter_;
  bool was_moved_ = false;
  Sighting standstill_;
  uint64_t moved_to_ = 0;  // by this waiter, last time
  uint64_t stride_ = 1;    // doubles while nobody answers, so that a crowd of the dead costs little
};

}  // namespace wharf
