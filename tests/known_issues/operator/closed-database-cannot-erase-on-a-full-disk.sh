#!/usr/bin/env bash
# A disk is full and the service is stopped. Its database has no free pages. Right: the service can open it and drop a table, as `wharf drop` can.
# With CONTROL=1 a process still has the database open.
source "$(dirname "$0")/../lib.sh"
source "$support/disks.bash"
mount_at disk -t tmpfs -o size=200m none
python3 -c '
import wharf
with wharf.open("disk/port.db") as db:
    db.bulk_load(db.table("events"), ((b"%06d" % n, b"." * 300) for n in range(50_000)))' || wrong "no database can be made"
if [[ ${CONTROL:-} == 1 ]]; then
  "$wharf" watch disk/port.db >/dev/null 2>watching &
  until [[ -s watching ]]; do sleep 0.05; done
  "$wharf" put disk/port.db ships Aurora "berth 4"
fi
cat /dev/zero >disk/other-file 2>/dev/null
said=$(python3 -c '
import wharf
with wharf.open("disk/port.db") as db:
    events = db.table("events")
    db.update(lambda txn: txn.drop_table(events))' 2>&1) && right "the table was dropped"
wrong "${said##*$'\n'}"
