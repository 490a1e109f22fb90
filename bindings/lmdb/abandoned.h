// Transactions that a program never ends. As in LMDB, each ends with its environment, and a write transaction
// also with the thread that began it, if that used it last. It can then only be aborted.
#pragma once

#include "lmdb/transaction.h"

namespace wharf::lmdb {

// For an outermost transaction: once it has begun, and before it ends. Hold no lock of its own.
void track(MDB_txn& txn);
void untrack(MDB_txn& txn) noexcept;

void track(MDB_env& env);
void untrack(MDB_env& env);  // and end its transactions

}  // namespace wharf::lmdb
