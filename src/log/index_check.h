// A newcomer's check of the shared index against the log.
//
// After a failed write-back, any page of "-shm" can come back old, and the kernel tells only those who had it
// open. They end the session at their next call, but may be idle. So a newcomer cannot trust the index until it has
// compared that with the log, or until a member has flushed a commit that was ordered after it came.
#pragma once

#include "log/log.h"

namespace wharf {

// Call it after Log::check_head_is_current. It ends the session if the index or the table of segments lacks anything.
void check_index_is_current(const Log& log);

}  // namespace wharf
