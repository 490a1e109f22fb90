// Short-lived programs that all start at the same moment. Each opens the database, commits one row and closes.
#pragma once

#include <string>

namespace bench {

// Wharf and LMDB, if that is installed, take turns. In each round one program in 50 is killed, and one is paused for 0.1 s.
void run_herd(int processes, int rounds, const std::string& path);

}  // namespace bench
