#!/usr/bin/env bash
# One page of a cold table of 20 MB goes bad, so each new base fails when it gets there. The archive's disk has room for four bases, and the
# archiver has --archive-keep 7d.
# Right: failed bases do not pile up, so there is still room for the log.
# CONTROL=1 damages nothing.
source "$(dirname "$0")/../lib.sh"
source "$here/archiver.bash"
((EUID == 0)) || cannot "run it as root"
mkdir disk && mount -t tmpfs -o size=85m wharf-fault disk 2>/dev/null || cannot "a tmpfs cannot be mounted here"
tidy() { end_jobs; umount -l "$work/disk"; }
python3 -c '
import os, wharf
with wharf.open("db") as db:
    db.table("hot")
    db.bulk_load(db.table("cold"), ((b"%06d" % n, b"THE-BAD-PAGE" * (n == 19_000) + os.urandom(1000)) for n in range(20_000)))' || cannot "no database"
start_archiver db disk/place
has_caught_up db 20 || cannot "no first base"
stop_archiver
[[ ${CONTROL:-} == 1 ]] || python3 -c '
with open("db", "r+b") as file:
    file.seek(file.read().index(b"THE-BAD-PAGE"))
    file.write(b"?")' || cannot "the page was not found"

"$wharf" put db hot k 1; sleep 1
start_archiver db disk/place --archive-keep 7d --archive-every 200ms --base-every 1s
sleep 15
stop_archiver
left=$(($(ls disk/place/pages | wc -l) - $(ls disk/place/base | wc -l)))
((left <= 1)) || wrong "after 15 s the parts of $left failed bases are left, and the disk is $(df --output=pcent disk | tail -1 | tr -d ' ') full"
right "no failed bases piled up"
