#!/usr/bin/env bash
# A database was restored from a backup, and has 90 MiB of free pages in runs. Its disk fills before its first commit.
# Right: it can be written and compacted (README, Known issues: "unless it has that much in runs of free pages and the disk has under 24 MiB").
# CONTROL=1: it is the source of that backup.
source "$(dirname "$0")/../lib.sh"
source "$support/disks.bash"
new_disk disk ext4 400M
python3 -c '
import wharf
with wharf.open("disk/db") as db:
    old, new = db.table("old"), db.table("new")
    db.bulk_load(old, ((b"%06d" % n, b"." * 1000) for n in range(90_000)))
    db.bulk_load(new, ((b"%06d" % n, b"." * 1000) for n in range(5_000)))
    db.update(lambda txn: txn.drop_table(old))' || wrong "no database can be made"
if [[ ${CONTROL:-} != 1 ]]; then
  { "$wharf" backup disk/db backup --rate 0 && rm disk/db && "$wharf" restore disk/db backup; } >/dev/null || wrong "no restore"
fi
for size in 64M 1M 4K; do
  while fallocate -o "$(stat -c %s disk/other-file 2>/dev/null || echo 0)" -l $size disk/other-file 2>/dev/null; do :; done
done
said=$("$wharf" compact disk/db --rate 0 2>&1) && right "$said"
wrong "the file still takes $(du -m disk/db | cut -f1) MiB for 5 MiB of rows: $said"
