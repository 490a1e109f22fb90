#!/usr/bin/env bash
# A closed database's disk, which has btrfs, is unmounted and copied. Later the copy is written back over that disk, which stays attached.
# Right: a ticket of the lost history is not confirmed. With CONTROL=1 the disk has ext4.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib.sh"
wharf=${wharf:?}
needs losetup mount
needs mkfs.ext4 e2fsprogs
needs mkfs.btrfs btrfs-progs
kind=btrfs
[[ ${CONTROL:-} == 1 ]] && kind=ext4
mkdir disk
{ truncate -s 200M image && "mkfs.$kind" -q image >/dev/null && device=$(losetup --find --show image); } || cannot "no loop disk"
# shellcheck disable=SC2317
tidy() { umount disk 2>/dev/null; losetup --detach "$device"; }
mount "$device" disk || cannot "no mount"
"$wharf" put disk/db t first v
umount disk && cp image snapshot && mount "$device" disk
ticket=$(python3 -c '
import pickle, wharf
with wharf.open("disk/db") as db:
    table = db.table("t")
    print(pickle.dumps(db.update_deferred(lambda txn: txn.put(table, b"invoice", b"v"))[1]).hex())') || cannot "no ticket"
umount disk && dd if=snapshot of="$device" bs=1M conv=fsync status=none
mount "$device" disk || cannot "no second mount"
for n in 1 2 3; do "$wharf" put disk/db t "since$n" v; done
"$wharf" get disk/db t invoice >/dev/null 2>&1 && cannot "the disk was not rolled back"
said=$(python3 -c '
import pickle, sys, wharf
with wharf.open("disk/db") as db: db.wait(pickle.loads(bytes.fromhex(sys.argv[1])))' "$ticket" 2>&1) && wrong "the ticket was confirmed, and its row is absent"
[[ $said == *OutcomeUnknown* ]] || cannot "$said"
right "the ticket is unknown"
