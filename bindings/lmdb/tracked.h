// This process's open environments and outermost transactions, and what a fork does to them.
//
// A fork waits until no other thread is inside a call on one, so that the child gets each of them whole and unlocked.
// The child keeps the readers. The writers stay the parent's, and the child is cut off from their memory.
#pragma once

#include <algorithm>
#include <set>

#include "lmdb/transaction.h"

namespace wharf::lmdb {

// Those that some threads began.
struct alignas(shard_alignment) TrackedTransactions {
  std::mutex mutex;
  std::set<MDB_txn*> all;
};

// Its mutex comes before those of its transactions' lists, they before a transaction's, and that before an environment's.
struct Tracked {
  void for_each_transaction(const auto& visit) {
    for (const TrackedTransactions& some : transactions) std::ranges::for_each(some.all, visit);
  }

  std::mutex mutex;
  std::set<MDB_env*> environments;
  std::array<TrackedTransactions, shard_count> transactions;
};

Tracked& tracked();

}  // namespace wharf::lmdb
