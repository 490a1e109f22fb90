#include "platform/peek.h"

#include <sys/syscall.h>
#include <unistd.h>

#include "platform/linux/apart.h"
#include "platform/linux/at.h"

namespace wharf::platform {
namespace {

struct Peek {
  const At& at;
  char* data;
  size_t size;
  long count = -1;
};

WHARF_RUNS_APART int read_start(void* argument) {
  Peek& peek = *static_cast<Peek*>(argument);
  const long file =
      syscall(SYS_openat, peek.at.directory, peek.at.name, O_RDONLY | O_NOCTTY | O_NOFOLLOW | O_NONBLOCK);
  if (file >= 0) peek.count = syscall(SYS_pread64, file, peek.data, peek.size, off_t{0});
  return 0;
}

}  // namespace

bool peek(const Path& path, MutableBytes into) {
  const At at(path);
  const std::optional<FileStatus> status = status_of(at.directory, at.name);
  if (!status || !status->regular || status->size < into.size()) return false;
  Peek peek{at, into.data(), into.size()};
  run_apart(read_start, &peek, path);
  return peek.count == std::ssize(into);
}

}  // namespace wharf::platform
