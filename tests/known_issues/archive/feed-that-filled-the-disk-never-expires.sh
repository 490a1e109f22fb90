#!/usr/bin/env bash
# A burst of overwrites of one row makes the feed fill the disk. Then all of the feed grows older than it is to be kept.
# Right: the old commits leave at a later commit or a checkpoint, so overwrites go on with no operator.
# CONTROL=1 ends the burst before the disk is full.
source "$(dirname "$0")/../lib.sh"
source "$support/small-disk.bash"
small_disk 100
python3 - >said 2>&1 <<'PY'
import os, sys, time, wharf
for size in (5000, 1000, 500):  # the last free pages may happen to be enough
    with wharf.open("db/db") as db:
        table = db.table("t")
        db.enable_feed(keep_seconds=12)
        def works(call):
            try:
                return call() or True
            except wharf.NoSpaceError:
                return False
        put = lambda: db.update(lambda txn: txn.put(table, b"k", os.urandom(size)))
        for _ in range(3000 if os.environ.get("CONTROL") == "1" else 150_000_000 // size):
            if not works(put):
                break
        time.sleep(15)
        works(put), works(db.checkpoint)
        if not any(works(put) for _ in range(3)):
            print(f"commits give no_space, also after a checkpoint, though all {db.feed_status()['bytes'] >> 20} MiB of the feed are past their age")
            sys.stdout.flush()
            os._exit(3)
    for name in os.listdir("db"):
        os.remove("db/" + name)
PY
case $? in 0) right "the old commits left, and overwrites went on" ;; 3) wrong "$(cat said)" ;; *) cannot "$(tail -1 said)" ;; esac
