#!/usr/bin/env bash
# A program scans 20 MB that are all in the page cache, and takes 2,000 snapshots, on an overlay, as in a container's own layer.
# Right: that sends the disk no flush for each page and snapshot, and takes about as long as beside the overlay. CONTROL=1 uses the disk directly.
source "$(dirname "$0")/../lib.sh"
source "$support/disks.bash"
new_disk disk "${FS:-ext4}" 500M
new_overlay
folder=merged
[[ ${CONTROL:-} == 1 ]] && folder=disk
said=$(python3 -c '
import os, sys, time, wharf
def flushes(): return int(open("/sys/block/%s/stat" % os.path.basename(sys.argv[2])).read().split()[15])
with wharf.open(sys.argv[1]) as db: db.bulk_load(db.table("t"), ((b"%08d" % i, b"v" * 200) for i in range(100000)))
with wharf.open(sys.argv[1]) as db:
    t = db.table("t")
    before, began = flushes(), time.time()
    with db.snapshot() as snap: assert sum(1 for _ in snap.scan(t)) == 100000
    scanned = time.time()
    for _ in range(2000):
        with db.snapshot() as snap: snap.get(t, b"00000007")
    print(flushes() - before, "flushes of the disk; the scan took %.0f ms, and a snapshot with one get %.0f us" % ((scanned - began) * 1e3, (time.time() - scanned) * 500))
' "$folder/db" "$device" 2>&1) || cannot "${said##*$'\n'}"
((${said%% *} < 500)) && right "$said"
wrong "$said"
