// Where transactions wait for a seat at the locks: asleep, and in the order of their coming. Only the first few look for one.
//
// If all of them looked, they would take the cores from those who have seats. And one who has just left a seat would take it again, so
// others would wait in vain, go on without locks, and be refused.
#pragma once

#include <functional>

#include "commit/ticket_queue.h"
#include "shared/sighting.h"
#include "txn/locks/lock_table.h"

namespace wharf::txn {

// Nullopt once nobody in the line has got a seat for `standstill_max`, or the caller is out of time.
std::optional<LockTable::Place> await_seat(const LockTable& table, uint32_t preferred,
                                           platform::Nanos standstill_max,
                                           const std::function<bool()>& is_out_of_time);

// The same line for a standby's transaction, whose applier serves many and so cannot sleep.
class SeatRequest {
 public:
  explicit SeatRequest(const LockTable& table);
  SeatRequest(const SeatRequest&) = delete;
  SeatRequest& operator=(const SeatRequest&) = delete;
  ~SeatRequest() { queue_.leave(); }

  std::optional<LockTable::Place> poll(uint32_t preferred);
  platform::Nanos standstill();  // for how long nobody in the line has got a seat

 private:
  const LockTable& table_;
  TicketQueue queue_;
  Sighting standstill_;
};

}  // namespace wharf::txn
