// This process's open environments and outermost transactions, and what a fork does to them.
//
// A fork waits until no other thread is inside a call on one, so that the child gets each of them whole and unlocked.
// The child keeps the readers. The writers stay the parent's, and the child is cut off from their memory.
#pragma once

#include <set>

#include "lmdb/transaction.h"

namespace wharf::lmdb {

// Its mutex comes before a transaction's, and that before an environment's.
struct Tracked {
  std::mutex mutex;
  std::set<MDB_env*> environments;
  std::set<MDB_txn*> transactions;
};

Tracked& tracked();

}  // namespace wharf::lmdb
