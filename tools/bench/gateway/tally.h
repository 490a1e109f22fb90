// Turns what the workers recorded into figures, by the workload's rules.
#pragma once

#include "gateway/board.h"

namespace bench::gateway {

// Commits, waits, and whether the rate held. Call once the writers have ended.
Json tally_writers(const Board& board);

// Commits and waits of the chosen writers in one period.
Json tally_period(const Board& board, size_t period, const std::function<bool(size_t worker)>& chosen);

// The engine's own counts; zero for a peer.
Json tally_engine(const Board& board);

// The reports, and whether the run was sustained or only a burst.
Json tally_endurance(const Board& board, bool backlog_grew);

}  // namespace bench::gateway
