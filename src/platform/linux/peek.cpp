#include "platform/peek.h"

#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "platform/linux/at.h"

namespace wharf::platform {
namespace {

// It keeps those up to `last`. Containers refuse the second call, and kernels before 5.9 lack the first.
bool take_own_descriptors(int last) {
  constexpr long close_range = 436, and_unshare = 2;  // which older headers lack
  return syscall(close_range, std::max(last, STDERR_FILENO) + 1, ~0U, and_unshare) == 0 ||
         unshare(CLONE_FILES) == 0;
}

}  // namespace

// Those locks belong to a table of descriptors, so a thread with a table of its own can close the file. It makes
// bare calls, since whatever wraps the C library would take its numbers for the process's.
bool peek(const Path& path, MutableBytes into) {
  const At at(path);
  const std::optional<FileStatus> status = status_of(at.directory, at.name);
  if (!status || !status->regular || status->size < into.size()) return false;
  long count = -1;
  const auto read = [&] {
    if (!take_own_descriptors(at.directory)) return;
    const long file =
        syscall(SYS_openat, at.directory, at.name, O_RDONLY | O_NOCTTY | O_NOFOLLOW | O_NONBLOCK);
    if (file < 0) return;
    count = syscall(SYS_pread64, file, into.data(), into.size(), off_t{0});
    syscall(SYS_close, file);
  };
  succeeds([&] { const Thread reader(read); });
  return count == std::ssize(into);
}

}  // namespace wharf::platform
