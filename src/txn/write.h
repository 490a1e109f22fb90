// What a transaction has done to one row.
#pragma once

#include <cstdint>

#include "txn/sorted_map.h"
#include "wharf/wharf.h"

namespace wharf::txn {

// How many savepoints stood when something was written. A rollback to the Nth undoes all that has a depth of N or more.
using Depth = uint32_t;

struct Write {
  enum class Kind : uint8_t { put, erase, add };
  Kind kind = Kind::put;
  Depth depth = 0;
  Bytes value;          // of a put
  uint64_t amount = 0;  // of an add, to whatever is committed
};

using WrittenRow = SortedMap<Write>::Entry;

}  // namespace wharf::txn
