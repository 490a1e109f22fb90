#include <fcntl.h>
#include <unistd.h>

#include "base/fail.h"
#include "platform/file.h"
#include "platform/linux/at.h"
#include "platform/linux/description.h"
#include "platform/linux/system_error.h"
#include "platform/process.h"

namespace wharf::platform {

// Some file systems cannot make a file without a name. There a kill may leave an empty one.
File File::create_unnamed(const Path& beside) {
  const auto description = std::make_shared<Description>();
  Description directory;
  if (!open_parent(directory, At(beside), O_PATH)) fail_with(errno, beside, "open its directory");
  const auto create = [&](const char* name, int flags) {
    return description->open(
        [&] { return openat(directory.descriptor(), name, flags | O_RDWR | O_EXCL | O_CLOEXEC, 0600); });
  };
  if (!create(".", O_TMPFILE)) {
    const std::string name = concat(".wharf-scratch-", random_u64());
    if (!create(name.c_str(), O_CREAT) || unlinkat(directory.descriptor(), name.c_str(), 0) != 0)
      fail_with(errno, beside, "create a file beside it");
  }
  return {description->descriptor(), beside, description};
}

}  // namespace wharf::platform
