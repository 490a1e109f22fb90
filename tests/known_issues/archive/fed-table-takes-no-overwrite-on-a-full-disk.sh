#!/usr/bin/env bash
# A fed table grows until the disk is full. Its program then overwrites 2,000 rows, and erases every fifth row, one at a time.
# Right: on a full disk overwrites and erases go on. No document makes an exception for a feed.
# CONTROL=1 enables no feed.
source "$(dirname "$0")/../lib.sh"
source "$support/small-disk.bash"
small_disk 100
python3 - >said 2>&1 <<'PY'
import os, wharf
db = wharf.open("db/db")
table, rows = db.table("t"), 0
if os.environ.get("CONTROL") != "1":
    db.enable_feed()
def fails(body):
    try:
        return db.update(body) or False
    except wharf.NoSpaceError:
        return True
while not fails(lambda txn: txn.put(table, b"%08d" % rows, bytes(300))):
    rows += 1
overwrites = sum(fails(lambda txn: txn.put(table, b"%08d" % n, b"x" * 300)) for n in range(2000))
erases = sum(fails(lambda txn: txn.erase(table, b"%08d" % (5 * n))) for n in range(10_000))
print(f"{overwrites} of 2000 overwrites and {erases} of 10000 erases gave no_space", flush=True)
os._exit(3 if overwrites or erases else 0)
PY
case $? in 0) right "$(cat said)" ;; 3) wrong "$(cat said)" ;; *) cannot "$(tail -1 said)" ;; esac
