#!/usr/bin/env bash
# A watcher keeps a position of a database, which is then deleted and made anew, or put back. One time in some thousands the new history gives out
# the very same number. Right: a watch from there says that the row may have changed. This tries until two histories have such a number.
source "$(dirname "$0")/../lib.sh"
saw=$(python3 - <<'PYTHON'
import os, wharf

kept = set()
for _ in range(1000):
    with wharf.open("db") as db:
        table = db.table("t")
        db.update(lambda txn: txn.put(table, b"k", os.urandom(8)))
        with db.snapshot() as snapshot:
            position = snapshot.position()
        if position in kept:
            print(db.wait_for_change(table, position, timeout=0)[0])
            break
        kept.add(position)
    os.remove("db")
PYTHON
) || cannot "the set-up failed"
[[ $saw == None ]] && wrong "the row has another value, and the watch saw no change"
right "the watch gave ${saw:-no chance to miss it}"
