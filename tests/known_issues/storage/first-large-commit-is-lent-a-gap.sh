#!/usr/bin/env bash
# A load is refused for want of room, most rows are erased, and another program fills the disk.
# Right: the next session's first large transaction fits in the free pages. CONTROL=1 leaves out the load.
source "$(dirname "$0")/../lib.sh"
source "$support/disks.bash"

mount_at disk -t tmpfs -o size=100M none
said=$(python3 - <<'PYTHON'
import contextlib, os, wharf
def put(db, name, rows, size=900):
    db.update(lambda txn: [txn.put(txn.create_table(name), b"%09d" % row, bytes(size)) for row in range(rows)])
with wharf.open("disk/db") as db:
    put(db, "old", 20000)
    put(db, "kept", 1)
os.system("cat /dev/zero >disk/filler 2>/dev/null")
with wharf.open("disk/db") as db:
    if os.environ.get("CONTROL") != "1":
        with contextlib.suppress(wharf.NoSpaceError):
            put(db, "refused", 15000)
    db.update(lambda txn: txn.drop_table(txn.create_table("old")))
os.system("cat /dev/zero >>disk/filler 2>/dev/null")
with wharf.open("disk/db") as db:
    try:
        put(db, "new", 10000)
    except wharf.NoSpaceError:
        print("the transaction gave no_space")
        put(db, "new", 10000)
        print("and a second try succeeded")
PYTHON
) || cannot "the set-up or the second try failed"
[[ $said ]] && wrong "${said//$'\n'/, }"
right "the transaction was committed"
