#!/usr/bin/env bash
# A closed database gets a chmod, and is next opened under a system call filter, as in most containers.
# Right: that open, for which all others wait, reads little more than 64 MiB twice. CONTROL=1 leaves out the chmod.
source "$(dirname "$0")/../lib.sh"
filter=$project/build/bin/with-call-filter
[[ -x $filter ]] || cannot "build with-call-filter first"
[[ $(stat -f -c %T .) != tmpfs && -r /proc/self/io ]] || cannot "it needs SCRATCH on a disk, and /proc/self/io"
python3 -c '
import os, wharf
with wharf.open("db") as db:
    value = os.urandom(900)
    db.bulk_load(db.table("t"), ((b"%012d" % n, value) for n in range(400_000)))' || cannot "the load failed"
sleep 0.2
[[ ${CONTROL:-} == 1 ]] || chmod 640 db
read_mib=$("$filter" python3 -c '
import wharf
def so_far():
    return next(int(line.split()[1]) for line in open("/proc/self/io") if line.startswith("read_bytes"))
before = so_far()
with wharf.open("db", timeout=120):
    print((so_far() - before) >> 20)') || cannot "the open failed"
said="the open read $read_mib MiB from the disk, for a file of $(($(stat -c %s db) >> 20)) MiB"
((read_mib <= 160)) && right "$said"
wrong "$said"
