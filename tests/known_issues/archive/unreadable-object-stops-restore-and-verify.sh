#!/usr/bin/env bash
# An archive's disk has a bad sector, whose reads give EIO. It lies under a part of the newer of two bases, or else under head/head.
# Right: a restore uses the older base, and verify lists the damage and exits with 3. The head is only a hint, so a restore and
# the archiver do without it.
# CONTROL=1 fills those files with other bytes instead.
source "$(dirname "$0")/../lib.sh"
source "$here/archiver.bash"
needs cc gcc
cat >bad-sector.c <<'C'
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread(int fd, void* into, size_t size, off_t at) {
  struct stat file, bad;
  if (fstat(fd, &file) == 0 && stat("bad-file", &bad) == 0 && file.st_dev == bad.st_dev && file.st_ino == bad.st_ino) return errno = EIO, -1;
  return syscall(SYS_pread64, fd, into, size, at);
}
ssize_t pread64(int fd, void* into, size_t size, off_t at) { return pread(fd, into, size, at); }
C
cc -shared -fPIC -o bad-sector.so bad-sector.c || cannot "the shim does not compile"
spoil() { if [[ ${CONTROL:-} == 1 ]]; then head -c 200 /dev/urandom >"$1"; else ln -f "$1" bad-file; fi; }
restores() { rm -f out.db*; "$wharf" restore out.db --archive place >said 2>&1 && [[ $("$wharf" get out.db t k) == 2 ]]; }

"$wharf" put db t k 1 && "$wharf" archive base db place >/dev/null 2>&1 || cannot "no first base"
older=$(ls place/pages)
"$wharf" put db t k 2 && "$wharf" archive base db place >/dev/null 2>&1 || cannot "no second base"
export LD_PRELOAD=$work/bad-sector.so
faults=

spoil "$(find place/pages -type f | grep -v "$older" | head -1)"
restores || faults+="No older base stood in: $(cat said). "
"$wharf" archive verify place >said 2>&1; code=$?
((code == 3)) && grep -q restorable said || faults+="Verify listed nothing, and exited with $code. "

spoil place/head/head
restores || faults+="An unreadable head stops the restore. "
"$wharf" put db t other 3
start_archiver db place
has_caught_up db 15 || faults+="It stops the archiver too."
[[ -z $faults ]] || wrong "$faults"
right "the restores, verify and the archiver went past the damage"
