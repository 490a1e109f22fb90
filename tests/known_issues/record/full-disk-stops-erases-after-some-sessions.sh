#!/usr/bin/env bash
# The disk is full, and nothing else writes to it. One program opens a compacted database of 180 MB, overwrites rows with values of the same
# size, and closes it, again and again. Nobody is killed or paused.
# Right: overwrites and erases go on. CONTROL=1 leaves 100 MB of the disk free.
source "$(dirname "$0")/../lib.sh"
source "$support/small-disk.bash"
small_disk 500
WHARF=$wharf timeout 85 python3 - <<'PYTHON' >said 2>&1
import os, random, subprocess, sys, time, wharf
rows = 1_500_000
with wharf.open("db/db") as db:
    table = db.table("t")
    db.bulk_load(table, ((b"%07d" % i, os.urandom(100)) for i in range(rows)))
with wharf.open("db/db") as db: db.compact()
room = os.statvfs("db")
left = 100 << 20 if os.environ.get("CONTROL") == "1" else 0
os.posix_fallocate(os.open("db/filler", os.O_CREAT | os.O_RDWR), 0, room.f_bavail * room.f_frsize - left)

random.seed(1)
sessions, end = 0, time.time() + 50
while sessions < 30 and time.time() < end:
    sessions += 1
    try:
        with wharf.open("db/db") as db:
            for _ in range(random.choice([10, 40, 200, 400])):
                key = b"%07d" % random.randrange(rows)
                try: db.update(lambda txn: txn.put(table, key, os.urandom(100)))
                except wharf.SnapshotExpiredError: pass
    except wharf.NoSpaceError as error:
        def status(*words): return subprocess.run([os.environ["WHARF"], words[0], "db/db", *words[1:]], capture_output=True).returncode
        after = [f"{words[0]} exits with {status(*words)}" for words in (["del", "t", "0000001"], ["compact"], ["drop", "t"], ["del", "t", "0000002"])]
        print(f"session {sessions} could not overwrite a row ({str(error).split('/')[-1]}); then " + ", ".join(after))
        sys.exit(3)
print(f"{sessions} sessions overwrote rows")
PYTHON
case $? in 0) right "$(tail -1 said)" ;; 3) wrong "$(tail -1 said)" ;; *) cannot "$(tail -1 said)" ;; esac
