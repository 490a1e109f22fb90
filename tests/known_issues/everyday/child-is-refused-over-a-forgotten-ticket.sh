#!/usr/bin/env bash
# A program defers a commit, forks, and closes, which stores it. The disk fills, and so many sessions follow that the history
# forgets that one. Right: once there is room, the child's first commit is confirmed. CONTROL=1 has only 3 sessions.
source "$(dirname "$0")/../lib.sh"
source "$support/small-disk.bash"
small_disk 100

saw=$(python3 - <<'PYTHON'
import contextlib, os, wharf
db = wharf.open("db/db", page_bytes=512)
table = db.table("t")
db.update_deferred(lambda txn: txn.put(table, b"deferred", b"stored"))
waiting, ended = os.pipe()
if os.fork() == 0:
    os.close(ended)
    os.read(waiting, 1)
    try:
        db.update(lambda txn: txn.put(table, b"child", b""))
        print("confirmed", flush=True)
    except wharf.Error as error:
        print(error, flush=True)
    os._exit(0)
db.close()
with wharf.open("db/db") as db:
    db.update(lambda txn: txn.put(table, b"s", b""))
    os.system("cat /dev/zero >db/filler 2>/dev/null")
    with contextlib.suppress(wharf.NoSpaceError):
        while True:
            db.update(lambda txn: txn.put(table, os.urandom(8), bytes(1500)))
for session in range(3 if os.environ.get("CONTROL") == "1" else 1500):
    with contextlib.suppress(wharf.NoSpaceError), wharf.open("db/db") as db:
        db.update(lambda txn: txn.put(table, b"s", b"%03d" % session))
os.remove("db/filler")
PYTHON
) || cannot "the set-up failed"
[[ $("$wharf" get db/db t deferred) == stored ]] || cannot "the deferred commit was not stored"
[[ $saw == confirmed ]] && right "the child's commit was confirmed"
wrong "$saw"
