/* Preloaded, it fails each thread's sync whose number, from 1, is in FAILING_SYNC. */
#include <errno.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int fd) {
  static _Thread_local long count;
  const char* failing = getenv("FAILING_SYNC");
  if (failing == NULL || ++count != strtol(failing, NULL, 10)) return (int)syscall(SYS_fdatasync, fd);
  errno = EIO;
  return -1;
}
