#!/usr/bin/env bash
# A neighbour fills the disk while a service's log is still short. The service goes on overwriting scattered rows, one at a time.
# Checkpoints keep to the pace that the log's cap allows, though the log cannot grow to that cap, so it fills.
# Right: no commit waits for more than 50 flushes. On a slow disk, so many outlast its timeout. CONTROL=1 leaves room on the disk.
source "$(dirname "$0")/../lib.sh"
source "$support/disks.bash"

new_disk disk ext4 200M
cat >try.py <<'PY'
import os, random, subprocess, sys, wharf
with wharf.open("first") as db:
    table = db.table("t")
    db.bulk_load(table, ((b"%06d" % n, b"v" * 400) for n in range(100_000)))
    db.backup("backup")
wharf.restore("backup", "disk/db")
draw, most = random.Random(1), 0
with wharf.open("disk/db") as db:
    for n in range(15_000):
        if n == 100 and os.environ.get("CONTROL") != "1":
            subprocess.run("cat /dev/zero >disk/other; sync -f disk; cat /dev/zero >>disk/other", shell=True, stderr=subprocess.DEVNULL)
        before = db.stats()["flushes"]
        db.update(lambda txn: txn.put(table, b"%06d" % draw.randrange(100_000), draw.randbytes(400)))
        most = max(most, db.stats()["flushes"] - before)
        if most > 50: break
print(f"one of {n + 1} commits waited for {most} flushes")
sys.exit(most > 50)
PY
saw=$(timeout 150 python3 try.py) && right "$saw"
wrong "${saw:-a commit failed, or it hung}"
