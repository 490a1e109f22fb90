// Which handles are open, and for whom.
#pragma once

#include "lmdb/transaction.h"

namespace wharf::lmdb {

// Keeps an open handle open at least until `txn` ends. The caller holds handles_mutex.
void add_opener(MDB_txn& txn, MDB_dbi dbi);

// What the end of a transaction does to the handles that it opened.
void commit_handles(MDB_txn& txn);
void abort_handles(MDB_txn& txn) noexcept;

}  // namespace wharf::lmdb
