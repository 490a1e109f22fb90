// Where the log ended before an undo or a copy began. Should that fail, and leave the host with no log, it can still tell an
// election how much the winner must have (Engine::lost_end).
#pragma once

#include "protocol/point.h"

namespace wharf::cluster {

// `directory` is the relay's. A disk that has no room for a first note gets none. Otherwise this throws Error if it fails, since an
// older note would ask too little of the winner.
void note_log_end(const std::string& directory, const std::string& database_id, const Point& end);
// All zeroes if there is no sound note of that database.
Point read_log_end(const std::string& directory, const std::string& database_id);

}  // namespace wharf::cluster
