#!/usr/bin/env bash
# The disk is full. Four workers, with no snapshot open, overwrite five rows in each call of update. A body takes microseconds.
# Right: overwrites go on. Open snapshots may expire, but update could run its body again, as it does after a conflict.
# CONTROL=1 leaves 900 MB of the disk free.
source "$(dirname "$0")/../lib.sh"
source "$support/small-disk.bash"
small_disk 1000
timeout 85 python3 - <<'PYTHON' >said 2>&1
import multiprocessing, os, random, sys, time, wharf
rows = 3000
with wharf.open("db/db") as db:
    table = db.table("t")
    db.bulk_load(table, ((b"%07d" % i, os.urandom(100)) for i in range(rows)))
with wharf.open("db/db") as db: db.compact()
room = os.statvfs("db")
left = 900 << 20 if os.environ.get("CONTROL") == "1" else 0
os.posix_fallocate(os.open("db/filler", os.O_CREAT | os.O_RDWR), 0, room.f_bavail * room.f_frsize - left)

def overwrite(txn):
    for key in (b"%07d" % random.randrange(rows) for _ in range(5)):
        if txn.get(table, key) is not None: txn.put(table, key, os.urandom(100))
end = time.time() + 10
def work():
    random.seed()
    with wharf.open("db/db") as db:
        while time.time() < end and not os.path.exists("expired"):
            try: db.update(overwrite)
            except wharf.SnapshotExpiredError: open("expired", "w")
workers = [multiprocessing.get_context("fork").Process(target=work) for _ in range(4)]
for worker in workers: worker.start()
for worker in workers: worker.join()
if os.path.exists("expired"): print("update gave snapshot_expired"), sys.exit(3)
if any(worker.exitcode for worker in workers): sys.exit(1)
print("every update overwrote its rows")
PYTHON
case $? in 0) right "$(tail -1 said)" ;; 3) wrong "$(tail -1 said)" ;; *) cannot "$(tail -1 said)" ;; esac
