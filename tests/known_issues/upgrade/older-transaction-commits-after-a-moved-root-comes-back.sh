#!/usr/bin/env bash
# A table has one damaged leaf. A worker of 0.2.2 reads a sound row of it. A compact moves the table's root, and gives up waiting for the worker.
# Another process adds some rows elsewhere, and erases all of the table in a large transaction. The worker then commits a change to
# what it read. Right: that is a conflict. Which page the new root gets depends on the number of rows added, so it tries several.
# CONTROL=1 leaves the compact out, and SOUND=1 the damage.
source "$(dirname "$0")/../lib.sh"
source "$here/releases.bash"
release d2d89f1

cat >erase.py <<'PY'
import sys, wharf
with wharf.open("db") as db:
    stock, notes, other = db.table("stock"), db.table("notes"), db.table("other")
    for n in range(int(sys.argv[1])): db.update_deferred(lambda txn: txn.put(notes, b"%06d" % n, b"n" * 4000))
    db.update(lambda txn: (txn.erase_range(stock, b"", None), [txn.put(other, b"%d" % n, b"") for n in range(2100)]))
PY
export NEW=$PYTHONPATH
PYTHONPATH=$old/python WHARF=${wharf:?} timeout 200 python3 - <<'PY' >said
import glob, os, re, subprocess, sys, time, wharf
for added in range(90, 130):
    for name in glob.glob("db*"): os.remove(name)
    with wharf.open("db") as db:  # this leaves the root of "stock" above its leaves
        db.table("other")
        old = db.table("old")
        db.update(lambda txn: [txn.put(old, b"%06d" % n, b"o" * 900) for n in range(680)])
        stock = db.table("stock")
        db.table("notes")
        db.update(lambda txn: txn.drop_table(old))
        time.sleep(0.01)
        db.update(lambda txn: [txn.put(stock, b"%06d" % n, b"<%06d>" % n + b"." * 900) for n in range(200)])
    if os.environ.get("SOUND") != "1":
        with open("db", "r+b") as file:
            for found in re.finditer(b"<000022>", file.read()): os.pwrite(file.fileno(), b"!", found.start())
    with wharf.open("db") as db:
        key, txn = b"000150", db.begin()
        txn.put(stock, key, txn.get(stock, key)[:8] + b", changed")
        if os.environ.get("CONTROL") != "1":
            status = subprocess.run([os.environ["WHARF"], "compact", "db", "--rate", "0", "--wait", "0.05"], capture_output=True)
            assert b"older snapshot" in status.stderr, status
        subprocess.run([sys.executable, "erase.py", str(added)], check=True, env={**os.environ, "PYTHONPATH": os.environ["NEW"]})
        with db.snapshot() as snap: assert snap.get(stock, key) is None
        try: txn.commit()
        except wharf.ConflictError: continue
        with db.snapshot() as snap: print(f"with {added} rows added, it committed though the row that it read had been erased: {snap.get(stock, key)}")
        sys.exit(3)
PY
case $? in
  0) right "all 40 transactions had a conflict" ;;
  3) wrong "$(cat said)" ;;
  *) cannot "the set-up failed" ;;
esac
