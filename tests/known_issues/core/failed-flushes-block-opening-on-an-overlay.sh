#!/usr/bin/env bash
# A database lies in a container's layer on ext4, on a thin volume whose pool runs full. Two commits fail, and the program is killed. Then the pool gets room.
# Right: the database opens and has its row, even once the log has left the page cache.
# CONTROL=1: the same faults with no overlay.
source "$(dirname "$0")/../lib.sh"
source "$support/disks.bash"
needs mkfs.ext4 e2fsprogs
needs fstrim util-linux
mount_at pool -t tmpfs -o size=260M none
truncate -s 256M pool/image
device=$(losetup --find --show pool/image) || cannot "there is no loop device"
undo+=("losetup --detach $device")
mkfs.ext4 -q -b 4096 -E lazy_itable_init=0,lazy_journal_init=0 "$device" || cannot "mkfs fails"
fallocate -l 256M pool/image # so that the journal never lacks room
mount_at disk "$device"
undo+=("rm -f ${work@Q}/pool/filler")

db=disk/db
[[ ${CONTROL:-} != 1 ]] && new_overlay && db=merged/db
fstrim disk || cannot "the disk takes no discards"
python3 - $db <<'PY' || cannot "the commits did not fail"
import os, sys, wharf
db = wharf.open(sys.argv[1])
table, failures = db.table("t"), 0
db.update(lambda txn: txn.put(table, b"k", b"old"))
os.system("sync -f disk && cat /dev/zero >pool/filler 2>/dev/null")
for n in range(40):
    try:
        db.update(lambda txn: txn.put(table, b"%d" % n, os.urandom(700)))
    except wharf.Error:
        failures += 1
        if failures == 2:
            os._exit(0)
os._exit(1)
PY
rm -f pool/filler
touch disk/probe
sync disk/probe || cannot "the file system itself was harmed"
dd if=$db-commits iflag=nocache count=0 status=none
for _ in 1 2 3; do said=$("$wharf" get $db t k 2>&1) && [[ $said == old ]] && right "it opens, and has its row"; done
wrong "the disk is sound again, and every open fails: $said"
