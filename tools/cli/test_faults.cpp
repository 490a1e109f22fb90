// test.sh preloads this into the command. SIGTERM then comes with the end of an input, as when Ctrl-C stops a
// whole pipeline, and standard output cannot be synced.
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <cstdio>

extern "C" {

size_t read_then_signal(void* into, size_t size, size_t count, std::FILE* stream) __asm__("fread");
size_t read_then_signal(void* into, size_t size, size_t count, std::FILE* stream) {
  const size_t done = fread_unlocked(into, size, count, stream);
  if (done == 0) std::raise(SIGTERM);
  return done;
}

int sync_all_but_output(int descriptor) __asm__("fsync");
int sync_all_but_output(int descriptor) {
  if (descriptor != STDOUT_FILENO) return static_cast<int>(syscall(SYS_fsync, descriptor));
  errno = EIO;
  return -1;
}
}
