#include "platform/peek.h"

#include "platform/file.h"

namespace wharf::platform {

bool peek(const Path& path, MutableBytes into) {
  size_t count = 0;
  unrecorded("the caller is told", [&] {
    if (const std::optional<File> file = File::open(path, Access::read)) count = file->read(0, into);
  });
  return count == into.size();
}

}  // namespace wharf::platform
