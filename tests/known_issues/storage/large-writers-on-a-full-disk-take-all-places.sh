#!/usr/bin/env bash
# On a nearly full disk, WRITERS (8) programs each commit one large transaction to one table, at the same time. Nothing is killed.
# Right: a long erase in another table, and a drop of the table itself, then succeed. CONTROL=1 has one writer.
source "$(dirname "$0")/../lib.sh"
source "$support/disks.bash"
mount_at disk -t tmpfs -o size=200M none
said=$(timeout 150 python3 - <<'P'
import multiprocessing, os, random, shutil, sys, wharf
writers = 1 if os.environ.get("CONTROL") else int(os.environ.get("WRITERS", 8))
for free in (24, 16, 32, 12, 20, 28):
    for name in os.listdir("disk"): os.remove("disk/" + name)
    with wharf.open("disk/db") as db:
        db.bulk_load(db.table("t"), ((b"%09d" % i, b"v" * 100) for i in range(500000)))
        db.bulk_load(db.table("old"), ((b"%09d" % i, b"v" * 100) for i in range(80000)))
    with open("disk/other", "wb") as f: os.posix_fallocate(f.fileno(), 0, shutil.disk_usage("disk").free - (free << 20))
    together = multiprocessing.Barrier(writers)
    for writer in range(writers):
        if os.fork() == 0:
            try:
                with wharf.open("disk/db") as db:
                    t = db.table("t"); x = db.begin()
                    for _ in range(5000): x.put(t, b"%09d+%d" % (random.randrange(500000), writer), b"w" * 100)
                    together.wait(30); x.commit(); os.write(2, b"+")
            except wharf.NoSpaceError: os.write(2, b"-")
            finally: os._exit(0)
    for writer in range(writers): os.wait()
    bad = []
    with wharf.open("disk/db") as db:
        t, old = db.table("t"), db.table("old")
        for name, step in dict(drop=lambda x: x.drop_table(t), long_erase=lambda x: x.erase_range(old, b"0", b"000070000")).items():
            try: db.update(step)
            except wharf.Error as e: bad.append(f"{name}: {e}")
    if bad: print(free, "MB were free:", bad); break
P
) || cannot "the set-up failed"
[[ $said ]] && wrong "$said"
right "every erase and drop succeeded"
