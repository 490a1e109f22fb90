// test.sh preloads this into the command. SIGTERM then comes with the end of an input, as when Ctrl-C stops a
// whole pipeline, standard output cannot be synced, and a database named "no-room" has none for a checkpoint.
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <cstdio>
#include <filesystem>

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

ssize_t write_if_room(int descriptor, const void* from, size_t size, off_t offset) __asm__("pwrite");
ssize_t write_if_room(int descriptor, const void* from, size_t size, off_t offset) {
  constexpr off_t header_bytes = 4096;
  std::error_code absent;
  if (offset < header_bytes ||
      !std::filesystem::equivalent("/proc/self/fd/" + std::to_string(descriptor), "no-room", absent))
    return syscall(SYS_pwrite64, descriptor, from, size, offset);
  errno = ENOSPC;
  return -1;
}
}
