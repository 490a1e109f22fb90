#!/usr/bin/env bash
# The folder of an open, idle database is copied, as by a snapshot, in each of two sessions that are 4 s apart. Each copy is put back, as new files, when it is 7.4 s old, and is then written to.
# Right: the second history confirms no ticket of the first, whose commits it lacks. With CONTROL=1 the second copy is put back 2 s later.
source "$(dirname "$0")/../lib.sh"
timeout 120 python3 - <<'PY'
import os, shutil, subprocess, time, wharf
from histories import CONTROL, judge
os.mkdir("live")
with wharf.open("live/db") as db: table = db.table("t")
def write(db, key): return db.update_deferred(lambda txn: txn.put(table, key, b""))[1]
def sleep_until(moment): time.sleep(max(0, moment - time.time()))
taken = []
for name in ("first", "second"):
    if taken: sleep_until(taken[0] + 4)
    with wharf.open("live/db") as db:
        taken.append(time.time())
        db.wait(write(db, name.encode()))
        time.sleep(0.3)
        subprocess.check_call(["cp", "-a", "live", name])
def put_back_and_write(name, moment):
    shutil.rmtree("live")
    subprocess.check_call(["cp", "-a", name, "live"])
    sleep_until(moment)
    tickets = {}
    for session in range(3):
        with wharf.open("live/db") as db:
            key = b"on %s %d" % (name.encode(), session)
            tickets[key] = write(db, key)
    return tickets
lost = put_back_and_write("first", taken[0] + 7.4)
put_back_and_write("second", taken[1] + 7.4 + (2 if CONTROL else 0))
judge(lost.values())
PY
