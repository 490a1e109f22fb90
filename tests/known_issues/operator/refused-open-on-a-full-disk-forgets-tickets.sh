#!/usr/bin/env bash
# A closed database has no free pages. The disk fills, and one open is refused with no_space. Space is freed, and the database is used and closed.
# Right: a ticket from before is still confirmed. Nothing crashed, and the file was not copied, moved or given other rights (exactly-once.md, Tickets).
# CONTROL=1: nobody tries to open it while the disk is full.
source "$(dirname "$0")/../lib.sh"
source "$support/disks.bash"
new_disk disk ext4 300M
ticket=$(python3 -c '
import wharf
with wharf.open("disk/db") as db:
    table = db.table("t")
    ticket = db.update_deferred(lambda txn: txn.put(table, b"k", b"v"))[1]
    db.wait(ticket)
    print(ticket)') || wrong "no database can be made"
cat /dev/zero >disk/other-file 2>/dev/null
if [[ ${CONTROL:-} != 1 ]]; then
  "$wharf" put disk/db t refused v 2>/dev/null && cannot "the disk is not full"
fi
rm disk/other-file
"$wharf" put disk/db t later v || wrong "no commit can be made"
said=$(python3 -c '
import sys, wharf
with wharf.open("disk/db") as db: print(db.poll(int(sys.argv[1])))' "$ticket" 2>&1 | tail -1)
[[ $said == True ]] && right "the ticket is confirmed"
wrong "$said"
