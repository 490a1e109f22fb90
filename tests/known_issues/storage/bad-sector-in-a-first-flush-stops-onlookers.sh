#!/usr/bin/env bash
# A program is killed in its session's first commit, and the first sector of the log then cannot be read.
# Right: an onlooker reads the database, as an ordinary handle does. CONTROL=1 leaves the sector sound.
source "$(dirname "$0")/../lib.sh"
needs strace strace
unshare -m true 2>/dev/null || cannot "it needs mounts of its own"
cc -x c -shared -fPIC -o bad-sector.so - <<'C' || cannot "install gcc"
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread(int file, void* into, size_t size, off_t at) {
  char link[32], name[4096] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  if (at == 0 && readlink(link, name, sizeof name - 1) > 0 && strstr(name, "/db-commits")) return errno = EIO, -1;
  return syscall(SYS_pread64, file, into, size, at);
}
ssize_t pread64(int file, void* into, size_t size, off_t at) { return pread(file, into, size, at); }
C
must put db t k old
(strace -f -o /dev/null -e trace=fdatasync -e inject=fdatasync:signal=KILL:when=4 "$wharf" put db t k new; :) 2>/dev/null
[[ ${CONTROL:-} == 1 ]] || export LD_PRELOAD=$PWD/bad-sector.so
# shellcheck disable=SC2016 # $0 is the inner shell's
said=$(unshare -m sh -c 'mkdir ro && mount --bind -o ro . ro && exec "$0" get ro/db t k' "$wharf" 2>&1) ||
  wrong "the onlooker failed: $said"
right "the onlooker read $said"
