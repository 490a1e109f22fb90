// Format 1 laid out the main file in another way, so its upgrade copies the pages that are in use to a new file.
//
//   1. Follow the log, and refuse on any doubt.
//   2. Write the copy, with the old file's owner and attributes, database id and stamps. Sync it.
//   3. Rename it over the old file, and sync the directory.
//   4. Spoil the old file, which a mount may still lead to.
//
// A crash before the rename is durable leaves a whole database of format 1, and the next upgrade removes the copy.
// Afterwards any opener removes the old side files (legacy/leftovers.h).
#pragma once

#include "legacy/header.h"
#include "wharf/options.h"

namespace wharf::legacy::format1 {

// The caller has locked everyone else out. It returns once `main` has lost its name.
void upgrade(const platform::File& main, const Header& header, const Options& options);

}  // namespace wharf::legacy::format1
