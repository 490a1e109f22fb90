// Where transactions wait for a seat at the locks: asleep, and in the order of their coming. Only the first few look for one.
//
// If all of them looked, they would take the cores from those who have seats. And one who has just left a seat would take it again, so
// others would wait in vain, go on without locks, and be refused.
#pragma once

#include <functional>

#include "txn/locks/lock_table.h"

namespace wharf::txn {

// Nullopt once nobody in the line has got a seat for `standstill_max`, or the caller is out of time.
std::optional<LockTable::Place> await_seat(const LockTable& table, uint32_t preferred,
                                           platform::Nanos standstill_max,
                                           const std::function<bool()>& is_out_of_time);

}  // namespace wharf::txn
