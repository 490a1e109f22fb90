// --record keeps a run's acknowledgements in files, so that the data can be checked after the driver has
// died too, as when the database's disk loses power. The record itself is not synced: keep it elsewhere.
#pragma once

#include "gateway/board.h"
#include "gateway/dataset.h"

namespace bench::gateway {

// Before the run's Board is made, and once that is ready.
void clear_record(const std::filesystem::path& directory);
void write_record(const Board& board, CheckedRows earlier);

// Reopens the data and checks it against the record of its last run.
Json check_record(const Settings& settings);

}  // namespace bench::gateway
