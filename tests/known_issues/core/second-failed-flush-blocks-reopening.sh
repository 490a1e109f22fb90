#!/usr/bin/env bash
# The disk refuses writes for a moment, twice. Each time one commit's flush fails; in between, a read settles the first of them.
# The program is killed. The disk works again, and the kernel in time evicts the log's pages. ext4 then answers reads of the blocks
# that were never stored with EIO. They all lie past the last acknowledged commit.
# Right: the database opens, with every acknowledged commit, and takes new ones. CONTROL=1 leaves the first failure out.
source "$(dirname "$0")/../lib.sh"
source "$support/disks.bash"
needs mkfs.ext4 e2fsprogs

# The journal and the tables lie in the first 5 MiB and the files beyond, so that only writes of data fail.
truncate -s 256M image
device=$(losetup --find --show image) || cannot "there is no loop device"
undo+=("losetup --detach $device")
rm image
mkfs.ext4 -q -b 4096 -N 64 -O ^resize_inode -J size=4 -E packed_meta_blocks=1,lazy_itable_init=0,lazy_journal_init=0 "$device" || cannot "mkfs.ext4 fails"
mount_at disk -t ext4 "$device"
for n in {1..32}; do head -c 48k /dev/zero >"disk/spacer-$n"; done
sync -f disk
cat >limit.py <<'PY'
import fcntl, struct, sys
def limit_disk(device, size):
    with open(device, "r+b", buffering=0) as disk:
        status = bytearray(232)
        fcntl.ioctl(disk, 0x4C05, status)  # LOOP_GET_STATUS64
        struct.pack_into("<Q", status, 32, size)
        fcntl.ioctl(disk, 0x4C04, status)
if __name__ == "__main__": limit_disk(sys.argv[1], 0)
PY
undo+=("python3 ${work@Q}/limit.py $device") # the disk is mended before it is unmounted

cat >try.py <<'PY'
import os, sys, wharf
from limit import limit_disk

db = wharf.open("disk/db", timeout=3)
table = db.table("t")
for n in range(20):
    db.update(lambda txn: txn.put(table, b"%02d" % n, b"v"))
    print("acknowledged %02d" % n, flush=True)
if os.path.exists("disk/db-shm"): os.fsync(os.open("disk/db-shm", os.O_RDONLY))  # so that only the log has new blocks to store
if not os.environ.get("CONTROL"):
    limit_disk(sys.argv[1], 5 << 20)
    try:
        db.update(lambda txn: txn.put(table, b"small", b"v"))
    except wharf.Error:
        pass
    limit_disk(sys.argv[1], 0)
    for _ in range(5):
        try:
            db.snapshot()
            break
        except wharf.Error:
            pass
limit_disk(sys.argv[1], 5 << 20)
try:
    db.update(lambda txn: txn.put(table, b"large", os.urandom(30_000)))
    print("acknowledged large", flush=True)
except wharf.Error as error:
    print("failed", error, flush=True)
os.kill(os.getpid(), 9)
PY
{ timeout 30 python3 try.py "$device" >said; } 2>/dev/null
python3 limit.py "$device"
grep -q '^acknowledged 19' said || cannot "the first commits failed"
grep -q ^failed said || cannot "no flush failed"
python3 -c '
import glob, os
for name in glob.glob("disk/db*"):  # eviction, as under memory pressure
    os.posix_fadvise(os.open(name, os.O_RDONLY), 0, 0, os.POSIX_FADV_DONTNEED)'
dd if=/dev/zero of=disk/probe bs=4k count=4 conv=fsync status=none || cannot "the file system did not survive"
unreadable=$(dd if="disk/db$(log_suffix)" of=/dev/null bs=4k conv=noerror 2>&1 | grep -c 'error reading')
((unreadable)) || cannot "this kernel reads the blocks that it failed to store"

scan() { timeout 20 "$wharf" scan disk/db t >rows 2>log; }
if ! { scan || scan || scan; }; then # the first may hear of an old failure
  timeout 20 "$wharf" salvage disk/db saved >/dev/null 2>&1
  saved=$("$wharf" scan saved t 2>/dev/null | wc -l)
  wrong "with $unreadable unreadable blocks past the last acknowledged commit, it does not open: $(tail -1 log | sed "s|$work/||")." \
    "Salvage saves $saved of $(grep -c ^acknowledged said) acknowledged rows"
fi
lost=$(awk '/^acknowledged/ { print $2 }' said | grep -vxFf <(cut -f1 rows) | xargs)
[[ $lost ]] && wrong "acknowledged commits are lost: $lost"
timeout 20 "$wharf" put disk/db t new v 2>log || wrong "it opens, but takes no commit: $(tail -1 log)"
right "with $unreadable unreadable blocks in the log, it opens with every acknowledged commit, and takes a new one"
