#!/usr/bin/env bash
# Four checkpoints each store a small change to one group of 64 pages, and a byte of each goes bad. Each also stores a change
# to a fifth page there, which stays readable and is then changed again.
# Right: another table goes on taking commits. CONTROL=1 leaves the damage out.
source "$(dirname "$0")/../lib.sh"
source "$here/common.bash"

saw=$(timeout 90 python3 - <<'PY'
import os, sys, warnings, wharf
warnings.simplefilter("ignore")
def change(db, row, mark): db.update(lambda txn: txn.put(old, b"%06d" % row, (mark * 24).ljust(400, b".")))
with wharf.open("db") as db:
    busy, old = db.table("busy"), db.table("old")
    db.bulk_load(old, ((b"%06d" % n, b"." * 400) for n in range(20000)))
for row, mark in zip(range(10000, 10080, 20), (b"A", b"B", b"C", b"D")):
    with wharf.open("db") as db: change(db, row, mark), change(db, 10080, mark.lower())
    with open("db", "r+b") as file:
        if os.environ["CONTROL"] != "1": os.pwrite(file.fileno(), b"#", file.read().index(mark * 16))
done = 0
try:
    with wharf.open("db", timeout=3, log_bytes_max=32 << 20) as db:
        change(db, 10080, b"E")
        for done in range(1, 801):
            db.update(lambda txn: [txn.put(busy, b"%04d" % n, bytes([done % 256]) * 900) for n in range(100)])
except wharf.Error as error:
    sys.exit(print(f"commit {done} of 800 to the other table failed: {error}") or 1)
print("800 commits to the other table succeeded")
PY
) && right "$saw"
wrong "$(brief "${saw:-the set-up failed or hung}" 220)"
