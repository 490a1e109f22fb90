#!/usr/bin/env bash
# A writer is killed between the two copies of a flush. A user who may only read then looks, and that one copy is damaged before any writer opens.
# Right: what the reader saw is still there, or it was refused. CONTROL=1 damages nothing.
source "$(dirname "$0")/../lib.sh"
((EUID == 0)) || cannot "it needs root"
needs setpriv util-linux
chmod 755 . && umask 022 && cp "$wharf" wharf
cc -shared -fPIC -o kill.so -xc - <<'C' || cannot "the shim does not compile"
#define _GNU_SOURCE
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pwrite(int file, const void* bytes, size_t count, off_t offset) {
  const ssize_t written = syscall(SYS_pwrite64, file, bytes, count, offset);
  if (memmem(bytes, count, "unconfirmed", 11)) _exit(9);
  return written;
}
C
./wharf put db t k old || cannot "the first commit failed"
LD_PRELOAD=$PWD/kill.so python3 -c 'import wharf; db = wharf.open("db"); t = db.table("t"); db.update(lambda txn: txn.put(t, b"other", b"")); db.update(lambda txn: txn.put(t, b"k", b"unconfirmed"))'
(($? == 9)) || cannot "the writer was not killed"
seen=$(setpriv --reuid 65534 --regid 65534 --clear-groups ./wharf get db t k) || right "the reader was refused"
[[ ${CONTROL:-} == 1 ]] || python3 -c 'import mmap; file = open("db-commits", "r+b"); log = mmap.mmap(file.fileno(), 0); log[log.find(b"unconfirmed")] = 0'
kept=$(./wharf get db t k) || cannot "the database does not open"
[[ $seen == "$kept" ]] && right "both read $seen"
wrong "the reader saw $seen, and the database has $kept"
