// Locks in a description that only a mapping holds.
//
// A child of _Fork could get that description in two ways. One is the descriptor, which is therefore in another thread's
// table. The other is the mapping, until it is marked MADV_DONTFORK, and Linux cannot map and mark in one call. So the
// locks are taken afterwards, and only if no child was made in between. A fork protects the parent's pages against writing,
// so a store that does not fault shows that there has been none since the last store to that page.
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <bit>

#include "platform/linux/apart.h"
#include "platform/linux/at.h"
#include "platform/linux/system_error.h"

namespace wharf::platform {
namespace {

struct MappedLocks {
  const At& at;
  FileIdentity identity;
  const ByteLock *first, *past;
  volatile char* witness;  // a page that nobody else stores to
  long page = -1;
  bool has_locks = false;
};

WHARF_RUNS_APART long faults_of_thread() {
  rusage usage{};
  return syscall(SYS_getrusage, RUSAGE_THREAD, &usage) == 0 ? usage.ru_minflt + usage.ru_majflt : 0;
}

WHARF_RUNS_APART bool try_map_and_lock(MappedLocks& job, long file) {
  struct statx status {};
  if (syscall(SYS_statx, file, "", AT_EMPTY_PATH, STATX_INO, &status) != 0 ||
      status.stx_ino != job.identity.inode ||
      makedev(status.stx_dev_major, status.stx_dev_minor) != job.identity.device)
    return false;
  *job.witness = 1;
  const long faults = faults_of_thread();
  job.page = syscall(SYS_mmap, nullptr, 1L, PROT_NONE, MAP_SHARED, file, 0L);
  if (job.page == -1 || syscall(SYS_madvise, job.page, 1L, MADV_DONTFORK) != 0) return false;
  *job.witness = 2;
  if (faults_of_thread() != faults) return false;
  for (const ByteLock* wanted = job.first; wanted != job.past; ++wanted) {
    struct flock lock {};
    lock.l_type = wanted->kind == LockKind::shared ? F_RDLCK : F_WRLCK;
    lock.l_start = static_cast<off_t>(wanted->bytes.offset);
    lock.l_len = static_cast<off_t>(wanted->bytes.size);
    if (syscall(SYS_fcntl, file, F_OFD_SETLK, &lock) != 0) return false;
  }
  return true;
}

WHARF_RUNS_APART int open_map_and_lock(void* argument) {
  MappedLocks& job = *static_cast<MappedLocks*>(argument);
  const long file =
      syscall(SYS_openat, job.at.directory, job.at.name, O_RDONLY | O_NOCTTY | O_NOFOLLOW | O_NONBLOCK);
  if (file < 0) return 0;
  job.has_locks = try_map_and_lock(job, file);
  syscall(SYS_close, file);  // the thread's end would close it only after the caller has gone on
  return 0;
}

}  // namespace

std::optional<Mapping> File::lock_in_mapping(std::span<const ByteLock> locks) const {
  const At at(path_);
  void* const own_page = mmap(nullptr, 1, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (own_page == MAP_FAILED) fail_with(errno, path_, "map");
  const Mapping witness(static_cast<char*>(own_page), 1);
  MappedLocks job{at, status().identity, locks.data(), locks.data() + locks.size(), witness.data()};
  run_apart(open_map_and_lock, &job, path_);
  if (job.page == -1) return std::nullopt;
  Mapping mapping(std::bit_cast<char*>(job.page), 1);
  return job.has_locks ? std::optional(std::move(mapping)) : std::nullopt;
}

}  // namespace wharf::platform
