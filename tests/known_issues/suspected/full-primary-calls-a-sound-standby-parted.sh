#!/usr/bin/env bash
# Both relays are down. Short-lived programs overwrite a row on the primary, whose disk fills meanwhile. Room is made, and the relays are started.
# Right: the standby catches up by itself. CONTROL=1 leaves room on the disk.
source "$(dirname "$0")/../lib.sh"
source "$here/archiver.bash"
source "$support/mounts.bash"
eval "tidy() { end_jobs; $(declare -f tidy | tail -n +2); }"
[[ ${CONTROL:-} == 1 ]] && size=1g || size=100m
mounted a mount -t tmpfs -o size=$size none
read -r a b < <(free_addresses)
start() { for host in a b; do "$relay" $host/db --key key --name $host --listen "${!host}" --join "$a,$b" 2>>$host.log & done; }
gets() { for _ in {1..100}; do [[ $("$wharf" get b/db t k --timeout 1 2>&1) == "$1" ]] && return; sleep 0.1; done; false; }
{ mkdir b && "$wharf" put a/db t k old && "$wharf" cluster init a/db --lagging --key-out key; } &>said || cannot "$(<said)"
start
gets old || cannot "the standby took no copy"
kill $(jobs -p) && wait
"$wharf" cluster promote a/db --accept-loss &>said || cannot "$(<said)" # or it would wait for b
python3 - <<'PY' || cannot "the load failed"
import os, wharf
for n in range(70):
    with wharf.open("a/db") as db: db.update(lambda txn: txn.put(txn.create_table("t"), b"k", b"%03d" % n))
with wharf.open("a/db") as db:
    table = db.table("t")
    if os.environ.get("CONTROL") != "1": os.system("cat /dev/zero >a/filler 2>/dev/null")
    for size in 50_000, 1500:
        try:
            for n in range(600): db.update(lambda txn: txn.put(table, b"row-%d-%03d" % (size, n), os.urandom(size)))
        except wharf.NoSpaceError: pass
for n in range(400):
    try:
        with wharf.open("a/db") as db:
            db.update(lambda txn: txn.put(table, b"k", b"%03d" % n))
            db.update(lambda txn: txn.put(table, b"z%03d" % n, os.urandom(1500)))
    except wharf.NoSpaceError: pass
PY
rm -f a/filler && mount -o remount,size=1g a
"$wharf" put a/db t k new || cannot "the primary takes no commit"
start
gets new && right "the standby caught up"
wrong "the standby did not catch up: $(tail -n 1 b.log)"
