// Which files a backup may replace.
#pragma once

#include "platform/path.h"
#include "wharf/operations.h"

namespace wharf::ops {

// Errc::invalid_argument unless the file is absent, is empty and held by nobody, or is a backup that one of
// this database since that position can be restored without.
void check_replaceable(const platform::Path& path, uint64_t database_id, Position since);

}  // namespace wharf::ops
