// The directories on the way to a file.
#pragma once

#include <memory>
#include <vector>

#include "platform/linux/description.h"

namespace wharf::platform {

// Those that one must enter to be in the directory `place`, and need not to be in `other`. They are opened with O_PATH.
// The list ends at one that this user cannot enter.
std::vector<std::unique_ptr<Description>> directories_only_around(int place, int other);

}  // namespace wharf::platform
