#include "platform/linux/description.h"

#include <fcntl.h>
#include <pthread.h>
#include <unistd.h>

#include <set>
#include <utility>

namespace wharf::platform {
namespace {

struct Descriptors {
  std::mutex mutex;
  std::set<int> open;
};

Descriptors& descriptors() {
  static Descriptors* const all = [] {
    pthread_atfork([] { descriptors().mutex.lock(); }, [] { descriptors().mutex.unlock(); },
                   [] {
                     for (const int descriptor : descriptors().open) close(descriptor);
                     descriptors().open.clear();
                     descriptors().mutex.unlock();
                   });
    return new Descriptors;  // never destroyed: handles may outlive static destructors
  }();
  return *all;
}
[[maybe_unused]] const Descriptors& set_up_before_any_fork = descriptors();

}  // namespace

std::mutex& fork_mutex() {
  return descriptors().mutex;
}

// Closing alone would leave the locks with a child that has yet to close its copy, or to exec.
Description::~Description() {
  if (descriptor_ < 0 || opened_in_ != fork_count())
    return;  // a fork closed it, and its number may be reused
  const std::lock_guard lock(fork_mutex());
  descriptors().open.erase(descriptor_);
  struct flock everything {};
  everything.l_type = F_UNLCK;
  fcntl(descriptor_, F_OFD_SETLK, &everything);
  close(descriptor_);
}

bool Description::open(const std::function<int()>& call) {
  const std::lock_guard lock(fork_mutex());
  descriptor_ = uninterrupted(call);
  if (descriptor_ >= 0 && descriptor_ <= STDERR_FILENO) {  // a stray printf must not land in the database
    close(std::exchange(descriptor_, fcntl(descriptor_, F_DUPFD_CLOEXEC, STDERR_FILENO + 1)));
  }
  if (descriptor_ >= 0) descriptors().open.insert(descriptor_);
  return descriptor_ >= 0;
}

int Description::sync(uint64_t& failures_seen) {
  const std::lock_guard lock(sync_mutex_);
  if (uninterrupted([&] { return fdatasync(descriptor_); }) != 0) {
    const int error = errno;
    // File systems that can only be read have no sync, and need none.
    if (error == EINVAL && (fcntl(descriptor_, F_GETFL) & O_ACCMODE) == O_RDONLY) return 0;
    last_error_ = error;
    ++failures_;
  }
  return std::exchange(failures_seen, failures_) != failures_ ? last_error_ : 0;
}

}  // namespace wharf::platform
