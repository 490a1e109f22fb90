// A session's side files need room, and a compaction needs a session. So on a full disk, a closed file first gives
// up groups of free pages with no commit, no log and nobody else attached. They become gaps (checkpoint/room.h).
#pragma once

#include "files/location.h"
#include "wharf/options.h"

namespace wharf::txn {

// Whether the file has become shorter. No row changes, and it stays closed however this ends.
bool shed_free_pages(Location location, Options options);

}  // namespace wharf::txn
