#!/usr/bin/env bash
# A crashed database is copied with its log. One more job uses it, and the copy is written over the files within half a second of the crash.
# Right: as jobs use the copy, no ticket of the lost history is confirmed. With CONTROL=1 it is put back 2 s later.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib.sh"
timeout 200 python3 - <<'PY'
import os, shutil, signal, sys, time, wharf
def worker(key, crashes):
    read, write = os.pipe()
    if not (pid := os.fork()):
        db = wharf.open("live/db")
        table = db.table("t")
        ticket = db.update_deferred(lambda txn: txn.put(table, key, b"v"))[1]
        db.wait(ticket)
        os.write(write, b"%d" % ticket)
        if crashes: os.kill(os.getpid(), signal.SIGKILL)
        db.close()
        os._exit(0)
    os.close(write)
    os.waitpid(pid, 0)
    with open(read) as pipe: return int(pipe.read())
os.mkdir("live")
worker(b"first", True)
shutil.copytree("live", "copy")
lost = {b"invoice": worker(b"invoice", False)}
if os.environ.get("CONTROL") == "1": time.sleep(2)
for name in os.listdir("copy"): shutil.copyfile(f"copy/{name}", f"live/{name}")
for job in range(1, 4):
    worker(b"job%d" % job, False)
    with wharf.open("live/db") as db:
        table = db.table("t")
        for key, ticket in lost.items():
            try: db.wait(ticket)
            except wharf.Error: continue
            with db.snapshot() as snap:
                if snap.get(table, key) is None:
                    print(f"after {job} jobs, the ticket {ticket} of {key.decode()} was confirmed, and its row is absent")
                    sys.exit(1)
print("no ticket of the lost history was confirmed")
PY
