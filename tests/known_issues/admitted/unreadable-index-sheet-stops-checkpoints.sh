#!/usr/bin/env bash
# While a database is open, both copies of the metadata block of its delta buffers become unreadable (EIO). Right: a checkpoint still stores
# the commits that were made before. CONTROL=1 spares the second copy.
source "$(dirname "$0")/../lib.sh"
source "$here/common.bash"

needs cc gcc
cc -shared -fPIC -o bad.so -x c - <<'C' || cannot "the shim does not compile"
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int covers(const char* variable, size_t size, off_t at) {
  const char* bad = getenv(variable);
  return bad && atoll(bad) < at + (off_t)size && at < atoll(bad) + 1024;
}
ssize_t pread(int fd, void* into, size_t size, off_t at) {
  struct stat file, main_file;
  if ((covers("BAD_0", size, at) || covers("BAD_1", size, at)) && fstat(fd, &file) == 0 && stat("db", &main_file) == 0 &&
      file.st_ino == main_file.st_ino)
    return errno = EIO, -1;
  return syscall(SYS_pread64, fd, into, size, at);
}
C
python3 - <<'PYTHON' &
import os, struct, time, wharf
with wharf.open("db", page_bytes=1024, segment_bytes=65536) as db:
    table = db.table("t")
    db.bulk_load(table, ((b"%06d" % n, b"." * 400) for n in range(30000)))
    db.checkpoint()
    db.update(lambda txn: [txn.put(table, b"%06d" % n, b"changed".ljust(400, b".")) for n in range(0, 30000, 300)])
data = open("db", "rb").read()
roots = [at for at in range(0, len(data), 1024) if data.startswith(b"WharfRoo", at)]
root = max(roots, key=lambda at: struct.unpack_from("<Q", data, at + 16))
db = wharf.open("db")
db.update(lambda txn: txn.put(table, b"000000", b"new"))
with open("blocks", "w") as blocks:
    print(*struct.unpack_from("<II", data, root + 1024 - 40), file=blocks)
os.mkdir("committed")
time.sleep(60)
PYTHON
appears committed || cannot "the set-up hung"
read -r first second <blocks
triggered || second=$first
said=$(LD_PRELOAD=$work/bad.so BAD_0=$((first * 1024)) BAD_1=$((second * 1024)) "$wharf" checkpoint db 2>&1) &&
  right "the checkpoint succeeded"
wrong "$(brief "$said" 250)"
