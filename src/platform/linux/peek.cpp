#include "platform/peek.h"

#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <memory>

#include "platform/linux/at.h"
#include "platform/linux/signals_blocked.h"
#include "platform/linux/system_error.h"

// The C library's clone, by the name that the sanitizers do not wrap. They would take the call for a fork.
// NOLINTNEXTLINE(bugprone-reserved-identifier)
extern "C" int __clone(int (*run)(void*), void* stack, int flags, void* argument, ...);

namespace wharf::platform {
namespace {

struct Peek {
  const At& at;
  char* data;
  size_t size;
  long count = -1;
};

// It borrows the caller's thread-local storage. It makes bare calls, since whatever wraps the C library would take its
// descriptors for the process's.
__attribute__((no_sanitize("address", "thread", "undefined"))) int read_start(void* argument) {
  Peek& peek = *static_cast<Peek*>(argument);
  const long file =
      syscall(SYS_openat, peek.at.directory, peek.at.name, O_RDONLY | O_NOCTTY | O_NOFOLLOW | O_NONBLOCK);
  if (file >= 0) peek.count = syscall(SYS_pread64, file, peek.data, peek.size, off_t{0});
  return 0;
}

}  // namespace

// Those locks belong to a table of descriptors, so a thread that starts with a copy of the table can close the file.
// Containers allow that, though they refuse unshare. The caller sleeps until the thread has ended.
bool peek(const Path& path, MutableBytes into) {
  constexpr size_t stack_bytes = 64 << 10;
  const At at(path);
  const std::optional<FileStatus> status = status_of(at.directory, at.name);
  if (!status || !status->regular || status->size < into.size()) return false;
  Peek peek{at, into.data(), into.size()};
  const auto stack = std::make_unique_for_overwrite<char[]>(stack_bytes);
  const SignalsBlocked blocked;
  if (__clone(read_start, stack.get() + stack_bytes,
              CLONE_VM | CLONE_FS | CLONE_SIGHAND | CLONE_THREAD | CLONE_SYSVSEM | CLONE_VFORK, &peek) < 0)
    fail_with(errno, path, "start a thread to look at it");
  return peek.count == std::ssize(into);
}

}  // namespace wharf::platform
