// A queue in which processes sleep in order, and of which only the first few are awake. It is only a hint.
//
// A ticket is *counted* once, as a rule by its holder as it leaves, which wakes the next. That of a holder who has stopped is counted by
// a much later one, or by any waiter that sees the queue stand still. The longer it is, the more seldom each looks.
#pragma once

#include "shared/deadline.h"
#include "shared/region.h"

namespace wharf {

// One lane's dealings with it.
class TicketQueue {
 public:
  static constexpr uint64_t admitted_max = 64;
  static constexpr uint64_t write_off_distance = 1024;  // with a whole window, and less in proportion

  TicketQueue(const Region& region, TicketQueueState& state) : region_(region), state_(state) {}

  uint64_t length() const;  // with those who are admitted
  // Whether the caller must then call `await`, to be among the first `window`.
  [[nodiscard]] bool enter(uint64_t window = admitted_max);
  // It gives up the wait, and goes ahead, after half of the time that is left.
  void await(const Deadline& deadline);
  bool is_admitted() const;  // the same for one who cannot sleep, and asks again and again
  void leave() noexcept;     // it need not have entered
  bool has_entered() const { return ticket_.has_value(); }

 private:
  uint64_t places_ahead() const;
  bool is_first_to_see_standstill() const;
  void write_off_the_front() const noexcept;
  std::optional<int> count(uint64_t ticket) const noexcept;

  const Region& region_;
  TicketQueueState& state_;
  std::optional<uint64_t> ticket_;
  bool was_moving_ = false;  // during this lane's last nap, in this wait or an earlier one
  uint64_t place_ =
      0;  // the ticket that a whole window admits at the same moment, and whose bell this one shares
};

}  // namespace wharf
