// A look at a file that may be the program's own.
#pragma once

#include "base/bytes.h"
#include "platform/path.h"

namespace wharf::platform {

// Reads the start of a regular file. Unlike closing a File, it leaves this process's fcntl locks on it in place.
// False if the file is shorter, is of another kind or a symbolic link, or cannot be read. It throws if it cannot
// start a thread.
[[nodiscard]] bool peek(const Path& path, MutableBytes into);

}  // namespace wharf::platform
