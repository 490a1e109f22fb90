// A preload. Every sync fails while there is a file called "failing" in the working directory.
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>

namespace {

int sync_by(int call, int descriptor) {
  if (access("failing", F_OK) != 0) return static_cast<int>(syscall(call, descriptor));
  errno = EIO;
  return -1;
}

}  // namespace

extern "C" [[gnu::visibility("default")]] int fdatasync(int fildes) {
  return sync_by(SYS_fdatasync, fildes);
}
extern "C" [[gnu::visibility("default")]] int fsync(int fd) {
  return sync_by(SYS_fsync, fd);
}
