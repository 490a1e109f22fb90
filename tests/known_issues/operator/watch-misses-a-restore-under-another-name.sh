#!/usr/bin/env bash
# A watcher keeps a position of a database, which is then replaced by renaming a restored file over it. A session of the new file
# commits to another table, and runs past that position. Right: a watch from there says that the row may have changed, or is refused.
# A restored file starts at a random position, so this picks two that start close together. CONTROL=1 restores over the old file.
SCRATCH=/dev/shm # it takes thousands of commits
source "$(dirname "$0")/../lib.sh"
python3 -c 'import wharf; wharf.open("source", page_bytes=512, segment_bytes=16384).close()' # so that positions grow fast
must put source t k old
must put source other k v
must backup source backup

saw=$(python3 - "$wharf" <<'PYTHON'
import os, subprocess, sys, wharf

def restore(name):
    subprocess.run([sys.argv[1], "restore", name, "backup", "--replace"], check=True, capture_output=True)

def position(db):
    with db.snapshot() as snapshot:
        return snapshot.position()

def put(db, name, value):
    table = db.table(name)
    db.update(lambda txn: txn.put(table, b"k", value))

def start_of(name):
    restore(name)
    with wharf.open(name) as db:
        return position(db), name

starts = sorted(start_of(f"copy{number}") for number in range(100))
_, lower, higher = min((high - low, lower, higher) for (low, lower), (high, higher) in zip(starts, starts[1:]))
os.rename(higher, "db")
for _ in range(5):
    with wharf.open("db") as db:
        put(db, "t", os.urandom(8))
        seen = position(db)
restore("db") if os.environ.get("CONTROL") == "1" else os.rename(lower, "db")
with wharf.open("db") as db:
    while position(db) <= seen:
        put(db, "other", os.urandom(2000))
    print(db.wait_for_change(db.table("t"), seen, timeout=0)[0])
PYTHON
) || cannot "the set-up failed"
[[ $saw == None ]] && wrong "the row is as the backup has it, and the watch saw no change"
right "the watch gave $saw"
