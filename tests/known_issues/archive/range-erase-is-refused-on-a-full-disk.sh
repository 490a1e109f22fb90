#!/usr/bin/env bash
# A table with no feed grows until the disk is full. Its program then erases the older half of the rows, as one range, to make room.
# Right: on a full disk erases go on.
# CONTROL=1 erases the same rows 100 at a time.
source "$(dirname "$0")/../lib.sh"
source "$support/small-disk.bash"
small_disk 100
python3 - >said 2>&1 <<'PY'
import os, time, wharf
for size in (1000, 700):  # the last free pages may happen to be enough
    with wharf.open("db/db") as db:
        table, rows = db.table("t"), 0
        def works(body):
            try:
                return db.update(body) or True
            except wharf.NoSpaceError:
                return time.sleep(1)
        while works(lambda txn: txn.put(table, b"%08d" % rows, bytes(size))):
            rows += 1
        for end in range(100, rows // 2, 100) if os.environ.get("CONTROL") == "1" else [rows // 2]:
            if not any(works(lambda txn: txn.erase_range(table, None, b"%08d" % end)) for _ in range(3)):
                print(f"the erase of the first {end} of {rows} rows gave no_space three times", flush=True)
                os._exit(3)
    for name in os.listdir("db"):
        os.remove("db/" + name)
PY
case $? in 0) right "the rows were erased" ;; 3) wrong "$(cat said)" ;; *) cannot "$(tail -1 said)" ;; esac
