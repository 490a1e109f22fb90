#!/usr/bin/env bash
# A crashed database is copied with its log. A worker then crashes twice a second for nine minutes, and the copy is put back.
# Right: as 1,200 jobs use the copy, no ticket of the lost history is confirmed. With CONTROL=1 the crashes last for one minute.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib.sh"
timeout 800 python3 - <<'PY'
import os, shutil, signal, sys, time, wharf
def worker(key, crashes):
    read, write = os.pipe()
    if not (pid := os.fork()):
        db = wharf.open("live/db")
        table = db.table("t")
        os.write(write, b"%d" % db.wait(db.update_deferred(lambda txn: txn.put(table, key, b"v"))[1]))
        if crashes: os.kill(os.getpid(), signal.SIGKILL)
        db.close()
        os._exit(0)
    os.close(write)
    os.waitpid(pid, 0)
    with open(read) as pipe: return int(pipe.read())
os.mkdir("live")
worker(b"first", True)
shutil.copytree("live", "copy")
lost, end = [], time.monotonic() + (60 if os.environ.get("CONTROL") == "1" else 530)
while time.monotonic() < end:
    lost.append(worker(b"invoice%d" % len(lost), True))
    time.sleep(0.45)
shutil.rmtree("live")
shutil.copytree("copy", "live")
for job in range(1200): worker(b"job%d" % job, False)
with wharf.open("live/db") as db:
    for ticket in lost:
        try: db.wait(ticket)
        except wharf.Error: continue
        print(f"the ticket {ticket} of the lost history was confirmed")
        sys.exit(1)
print("no ticket of the lost history was confirmed")
PY
