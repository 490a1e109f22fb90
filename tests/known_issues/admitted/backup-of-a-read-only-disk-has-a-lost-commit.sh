#!/usr/bin/env bash
# A writer dies between writing a commit and syncing it, and ext4 turns read-only. The operator makes a backup, and then mounts the disk again.
# Right: the backup has no commit that the database lacks, or is refused. CONTROL=1 syncs before the error.
source "$(dirname "$0")/../lib.sh"
source "$support/disks.bash"
new_disk disk ext4 300M
mount -o remount,errors=remount-ro disk
cc -shared -fPIC -o kill.so -xc - <<'C' || cannot "the shim does not compile"
#define _GNU_SOURCE
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pwrite(int file, const void* bytes, size_t count, off_t offset) {
  static int copies;
  const ssize_t written = syscall(SYS_pwrite64, file, bytes, count, offset);
  if (memmem(bytes, count, "unconfirmed", 11) && ++copies == 2) _exit(9);
  return written;
}
C
LD_PRELOAD=$PWD/kill.so python3 -c '
import wharf
db = wharf.open("disk/db")
table = db.table("t")
db.update(lambda txn: txn.put(table, b"k", b"old"))
db.update(lambda txn: txn.put(table, b"k", b"unconfirmed"))'
(($? == 9)) || cannot "the writer was not killed"
[[ ${CONTROL:-} == 1 ]] && sync disk/db-commits
echo "a test" >"/sys/fs/ext4/${device##*/}/trigger_fs_error" || cannot "ext4 takes no test error here"
"$wharf" backup disk/db backup >/dev/null || right "the backup was refused"
for _ in {1..50}; do umount disk 2>/dev/null && break; sleep 0.1; done
e2fsck -fy "$device" >/dev/null 2>&1
mount "$device" disk || cannot "the disk does not mount again"
"$wharf" restore copy backup >/dev/null && saved=$("$wharf" get copy t k) && kept=$("$wharf" get disk/db t k) || cannot "a read failed"
[[ $saved == "$kept" ]] && right "both have $kept"
wrong "the backup has $saved, and the database has $kept"
