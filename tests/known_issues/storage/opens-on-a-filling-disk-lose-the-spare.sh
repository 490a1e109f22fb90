#!/usr/bin/env bash
# On a full disk an open lends some of the main file's spare room for the side files, and another program takes it at once.
# That happens at 40 opens, and then no more. Right: a row can be erased. CONTROL=1 lets nobody take the room.
source "$(dirname "$0")/../lib.sh"
source "$support/small-disk.bash"
needs cc gcc
cc -shared -fPIC -o greedy.so -xc - <<'C' || cannot "the shim does not compile"
#define _GNU_SOURCE
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>
int fallocate(int file, int how, off_t offset, off_t size) {
  static char zeros[4096];
  const int result = syscall(SYS_fallocate, file, how, offset, size);
  if (result != 0 || !(how & FALLOC_FL_PUNCH_HOLE)) return result;
  const int filler = open("db/filler", O_WRONLY | O_APPEND);
  while (write(filler, zeros, sizeof zeros) > 0) continue;
  return close(filler);
}
C
small_disk 48
must put db/db t k v
cat /dev/zero >db/filler 2>/dev/null
[[ ${CONTROL:-} == 1 ]] || shim=$work/greedy.so
for _ in {1..40}; do LD_PRELOAD=${shim:-} "$wharf" put db/db t k w &>/dev/null; done
"$wharf" del db/db t k &>said && right "the row was erased"
wrong "$(tail -n 1 said)"
