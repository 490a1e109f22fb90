#!/usr/bin/env bash
# An archiver with --archive-keep fills its folder's disk during a burst of commits. The burst ends, and its period passes, so most of the
# folder is due to be pruned.
# Right: the archiver prunes, and then archives again by itself.
# CONTROL=1 gives it a disk that does not fill.
source "$(dirname "$0")/../lib.sh"
source "$here/archiver.bash"
((EUID == 0)) || cannot "run it as root"
[[ ${CONTROL:-} == 1 ]] && size=400m || size=24m
mkdir disk && mount -t tmpfs -o size=$size wharf-fault disk 2>/dev/null || cannot "a tmpfs cannot be mounted here"
tidy() { end_jobs; umount -l "$work/disk"; }
write() {
  python3 -c '
import os, sys, time, wharf
with wharf.open("db") as db:
    table = db.table("t")
    for n in range(int(sys.argv[1])):
        db.update(lambda txn: txn.put(table, b"%d" % (n % 5), os.urandom(100_000)))
        time.sleep(0.015)' "$1" || cannot "the writer failed"
}
write 5
start_archiver db disk/place --archive-keep 15s --base-every 1s --archive-every 200ms
has_caught_up db 20 || cannot "no first base"
write 260
[[ ${CONTROL:-} == 1 ]] || { sleep 1; grep -qiE 'space|full' archiver.log; } || cannot "the disk did not fill"
has_caught_up db 45 && right "the archiver has all the commits"
due=$("$wharf" archive prune disk/place --keep 15s 2>&1)
has_caught_up db 20 && then="it then caught up" || then="it still did not catch up"
wrong "45 s after the burst the archiver still fails and has not pruned; the same pruning by hand $due, and $then"
