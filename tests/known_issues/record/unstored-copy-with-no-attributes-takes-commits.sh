#!/usr/bin/env bash
# A closed database is copied with cp -a, and a thin disk fails to store that. The disk recovers. Some program syncs the copy and ignores
# the error. Another commits to it through FUSE, which it has allowed, and the file system is mounted afresh, as after a boot.
# Right: the commit that was confirmed is there, or every try is refused. CONTROL=1 leaves out the disk's failure.
source "$(dirname "$0")/../lib.sh"
source "$support/disks.bash"
needs fstrim util-linux
needs mkfs.ext4 e2fsprogs
# A thin disk: its free blocks take no room in the pool, so writes to them fail while the pool is full. The journal has its room.
mount_at pool -t tmpfs -o size=130m wharf-fault
head -c 128M /dev/zero >pool/image && mkfs.ext4 -q -b 4096 -E nodiscard,lazy_itable_init=0,lazy_journal_init=0 pool/image &&
  fallocate -l 128M pool/image && device=$(losetup --find --show pool/image) || cannot "there is no loop device"
undo+=("losetup --detach $device")
mount_at disk -t ext4 "$device"
undo+=("rm -f ${work@Q}/pool/filler")
fstrim disk || cannot "the disk cannot be trimmed"

python3 -c '
import os, wharf
with wharf.open("disk/db") as db: db.bulk_load(db.table("t"), ((b"%06d" % i, os.urandom(100)) for i in range(50_000)))' || cannot "no database can be made"
cp -a disk/db original && : >disk/db && sync -f disk && fstrim disk || cannot "no copy can be made"
[[ ${CONTROL:-} == 1 ]] || cat /dev/zero >pool/filler 2>/dev/null
rm disk/db
cp -a original disk/db
# The kernel would begin this write-back by itself within 30 s.
python3 -c 'import ctypes as c, os; c.CDLL(None).sync_file_range(os.open("disk/db", os.O_RDONLY), c.c_int64(0), c.c_int64(0), 2)'
for _ in 1 2; do dd if=disk/db of=stored bs=1M iflag=direct status=none 2>/dev/null; done # waits for it, and leaves its error unreported
[[ ${CONTROL:-} != 1 ]] && cmp -s original stored && cannot "the disk did not fail"
rm -f pool/filler
sync disk/db 2>/dev/null

needs bindfs bindfs
export WHARF_ALLOW_NETWORK_FILE_SYSTEM=1
mkdir plain && bindfs --xattr-none disk plain || cannot "FUSE cannot be mounted"
undo+=("umount --quiet --lazy ${work@Q}/plain")
for try in 1 2 3 refused; do
  [[ $try == refused ]] && right "every commit was refused: $(tail -1 errors)"
  "$wharf" put plain/db t 025000 confirmed 2>>errors && break
done
umount plain
for _ in {1..100}; do umount disk 2>/dev/null && break || sleep .1; done # bindfs lets go of it a little later
! mountpoint -q disk && mount "$device" disk || cannot "the disk cannot be mounted again"
dd if=disk/db iflag=nocache count=0 status=none # another mount namespace may have kept the cache alive
said=$("$wharf" get disk/db t 025000 2>&1)
[[ $said == confirmed ]] || wrong "try $try was confirmed, and after a new mount its row gives: ${said##*/}"
said=$("$wharf" check disk/db 2>&1) || wrong "try $try was confirmed, and after a new mount the database is damaged"
right "try $try was confirmed, and its row is there"
