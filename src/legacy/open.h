// What opening a database has to do about formats 1 and 2.
#pragma once

#include "files/file_set.h"

namespace wharf::legacy {

// Call it before attaching. If the main file is of an old format, a read-only handle is given a view of it, and this
// returns true. Any other handle upgrades the file, or waits for that, and then has a file of this format.
bool view_or_upgrade(FileSet& files, const Options& options);

// Call it once attached, when the header is durable. It removes any side files that an upgrade has left.
void finish_upgrade(const FileSet& files);

}  // namespace wharf::legacy
