// How the drivers of a gateway on several machines wait for each other: through rows of the store that they share.
#pragma once

#include "gateway/board.h"

namespace bench::gateway {

// Returns the time, by this host's clock, at which all hosts start. Throws if one does not come.
uint64_t agree_on_start(const Board& board, const Store& store);

// For a host whose workers have ended. Returns how many hosts have got that far, once all have or the rest seem lost.
size_t await_other_hosts(const Board& board, const Store& store);

}  // namespace bench::gateway
