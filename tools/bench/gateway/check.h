#pragma once

#include "gateway/board.h"
#include "gateway/dataset.h"

namespace bench::gateway {

// A clock later than that of every row in `events` and `ledger`.
uint64_t next_free_clock_ns(Connection& connection);

// For a store that nobody has open. Times its reopening up to the first commit, then reads every row, on
// all cores. Throws unless the rows agree with each other, with what the workers recorded on `board`,
// and with the `earlier` rows that were there before that run.
Json reopen_and_check(Dataset& dataset, const Board& board, CheckedRows earlier);

}  // namespace bench::gateway
