#!/usr/bin/env bash
# A container's database of 200 MB came from its image, on XFS, and the disk fills. Right: overwrites, a drop and compact go on.
# HOW=cp: no overlay, but a plain `cp` of the closed file. CONTROL=1: no block is shared.
source "$(dirname "$0")/../lib.sh"
source "$support/disks.bash"
new_disk disk xfs 600M
mkdir disk/{lower,upper}
[[ ${CONTROL:-} ]] && db=disk/upper/db || db=disk/lower/db
python3 -c '
import sys, wharf
with wharf.open(sys.argv[1]) as db: db.bulk_load(db.table("t"), ((b"%08d" % i, b"x" * 1000) for i in range(200000)))' $db
if [[ ${HOW:-} == cp ]]; then cp ${CONTROL:+--reflink=never} $db disk/saved; else new_overlay && db=merged/db; fi
"$wharf" put $db t k v || cannot "no first commit"
cat /dev/zero >disk/other 2>/dev/null
sync -f disk
cat /dev/zero >>disk/other 2>/dev/null
timeout 100 python3 -c '
import random, sys, wharf
with wharf.open(sys.argv[1]) as db:
    t = db.table("t")
    for _ in range(2000):
        db.update(lambda txn: [txn.put(t, b"%08d" % random.randrange(200000), random.randbytes(1000)) for _ in range(5)])' $db 2>/dev/null
got=$?
"$wharf" drop $db t 2>/dev/null; got+=" $?"
"$wharf" compact $db >/dev/null 2>&1; got+=" $?"
[[ $got == "0 0 0" ]] && right "overwrites, the drop and compact all worked"
wrong "overwrites, the drop and compact exit with $got"
