// Format 2 differs from format 3 only in its header and its side files, so it is upgraded in place.
//
//   1. Follow the log, and refuse on any doubt. A closed file goes on at step 4.
//   2. Make the log's last records durable, and name the newest root in the header. Only then are its free blocks free.
//   3. Checkpoint the log as a first opener of format 2 did: each piece writes to free blocks, syncs, and names its
//      root in the in-use mark.
//   4. Replace the header, by one write of one sector, with that of a closed file of format 3. Sync.
//   5. Remove the old side files (legacy/leftovers.h).
//
// Until step 4 is durable, a crash leaves a whole database of format 2, which Wharf 0.2 opens too. The next upgrade
// goes on from its last root.
#pragma once

#include "legacy/header.h"
#include "wharf/options.h"

namespace wharf::legacy::format2 {

// The caller has locked everyone else out.
void upgrade(const platform::File& main, const Header& header, const Options& options);

}  // namespace wharf::legacy::format2
