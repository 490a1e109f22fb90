#!/usr/bin/env bash
# Some old rows are changed. Before the next checkpoint, both copies of a leaf of the map that has some of them turn unreadable (EIO).
# Right: another table goes on taking commits. CONTROL=1 spoils one copy.
# The leaf is found by trial, and may be that of a branch above the row that was tried. So rows are changed all over the table.
# Its blocks are in use, so nothing writes to them.
source "$(dirname "$0")/../lib.sh"
source "$here/common.bash"

needs cc gcc
cat >bad.c <<'C'
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int covers(const char* variable, size_t size, off_t at) {
  const char* bad = getenv(variable);
  return bad && atoll(bad) < at + (off_t)size && at < atoll(bad) + 4096;
}
ssize_t pread(int fd, void* into, size_t size, off_t at) {
  char link[32], name[4096];
  if (covers("BAD_0", size, at) || covers("BAD_1", size, at)) {
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    const ssize_t length = readlink(link, name, sizeof name);
    if (length >= 3 && memcmp(name + length - 3, "/db", 3) == 0) return errno = EIO, -1;
  }
  return syscall(SYS_pread64, fd, into, size, at);
}
C
cc -shared -fPIC -o bad.so bad.c || cannot "the shim does not compile"
saw=$(LD_PRELOAD=$work/bad.so timeout 90 python3 - <<'PY'
import collections, os, sys, warnings, wharf
warnings.simplefilter("ignore")
def fill(db, turn): db.update(lambda txn: [txn.put(busy, b"%04d" % n, bytes([turn % 256]) * 900) for n in range(100)])
def spoil(*offsets): os.environ.update(BAD_0=str(offsets[0]), BAD_1=str(offsets[-1]))
def can_read(table, key):
    try:
        with wharf.open("db", read_only=True) as db, db.snapshot() as snap: return bool(snap.get(table, key))
    except wharf.Error:
        return False
with wharf.open("db") as db:
    busy, old = db.table("busy"), db.table("old")
    fill(db, 0)
    db.bulk_load(old, ((b"%06d" % n, b"." * 400) for n in range(50000)))
data, places = open("db", "rb").read(), collections.defaultdict(list)
for at in range(4096, len(data), 4096): places[data[at:at + 4096]].append(at)
pair = next(pair for pair in places.values()
            if len(pair) == 2 and not spoil(*pair) and can_read(busy, b"0000") and not can_read(old, b"025000"))
spoil(-4096)
done = 0
try:
    with wharf.open("db", timeout=3, log_bytes_max=32 << 20) as db:
        db.update(lambda txn: [txn.put(old, b"%06d" % n, b"!" * 400) for n in range(0, 50000, 250)])
        spoil(*pair[:1 if os.environ["CONTROL"] == "1" else 2])
        for done in range(1, 801): fill(db, done)
except wharf.Error as error:
    sys.exit(print(f"commit {done} of 800 to the other table failed: {error}") or 1)
print("800 commits to the other table succeeded")
PY
) && right "$saw"
wrong "$(brief "${saw:-the set-up failed or hung}" 220)"
