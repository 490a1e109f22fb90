// An upgrade copies the pages that are in use to a new file of format 2, and renames that over the old one.
//
//   1. Lock out older releases and other upgrades. Follow the log, and refuse on any doubt.
//   2. Write the copy, with the old file's owner and attributes, database id and stamps. Sync it.
//   3. Remove "-shm" and "-retained". Set the log aside if it holds commits that are not this file's.
//   4. Rename, and sync the directory.
//   5. Spoil the old file, which a mount may still lead to. Remove its log, and clear the new file's flag.
//
// A crash before the rename is durable leaves a whole database of format 1, and the next upgrade removes the
// copy. A crash after that leaves the new file flagged, and its next opener removes the log.
#pragma once

#include "platform/file.h"
#include "wharf/options.h"

namespace wharf::format1 {

// Returns once `main`, which is open for writing, has lost its name: to its own copy or to another's.
void upgrade(const platform::File& main, const Options& options);

// For whoever opens a file of format 2. It does nothing unless that is flagged.
void finish_upgrade(const platform::File& main);

}  // namespace wharf::format1
