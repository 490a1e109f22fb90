/* Preloaded, it sets `syncs_are_held` once the program writes the bytes of `sign`, and holds every sync until the program clears that. */
#define _GNU_SOURCE /* NOLINT(bugprone-reserved-identifier) */
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

char sign[16];
_Atomic int awaits_sign, syncs_are_held;

ssize_t pwrite(int fd, const void* bytes, size_t size, off_t offset) {
  if (awaits_sign && memmem(bytes, size, sign, sizeof sign) != NULL) {
    awaits_sign = 0;
    syncs_are_held = 1;
  }
  return syscall(SYS_pwrite64, fd, bytes, size, offset);
}

int fdatasync(int fd) {
  while (syncs_are_held) usleep(1000);
  return (int)syscall(SYS_fdatasync, fd);
}
