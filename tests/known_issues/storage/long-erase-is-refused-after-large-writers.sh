#!/usr/bin/env bash
# Eight programs commit a large transaction each, to tables of their own, on a nearly full disk (FS=xfs, ext4 or tmpfs), and end without closing.
# Another program takes the rest of the disk. With COMPACT=1 (the default) a compaction is tried.
# Right: the first long erase of a ninth table succeeds. It depends on chance. CONTROL=1: the eight do not commit.
source "$(dirname "$0")/../lib.sh"
source "$support/disks.bash"
if [[ ${FS:=tmpfs} == tmpfs ]]; then mount_at disk -t tmpfs -o size=170M none; else new_disk disk "$FS" 320M; fi; mkdir disk/d
said=$(cd disk/d && python3 -W ignore - <<'P'
import contextlib, multiprocessing, os, random, shutil, time, wharf
end = time.time() + 60; turn = 0
while time.time() < end:
    turn += 1
    for name in os.listdir(): os.truncate(name, 0) if os.path.isfile(name) else 0; os.remove(name)
    with wharf.open("db") as db:
        for w in range(9): db.bulk_load(db.table(f"t{w}"), ((b"%09d" % i, b"v" * 100) for i in range(60000)))
    free = random.choice([3, 4, 4, 6])
    with open("other", "wb") as f: os.posix_fallocate(f.fileno(), 0, shutil.disk_usage(".").free - (free << 20))
    together = multiprocessing.Barrier(8)
    for w in range(8):
        if os.fork() == 0:
            try:
                db = wharf.open("db"); t = db.table(f"t{w}"); x = db.begin()
                for _ in range(2100): x.put(t, b"%09d+" % random.randrange(60000), b"w" * 100)
                together.wait(20); os.environ.get("CONTROL") or x.commit()
            finally: os._exit(0)
    for w in range(8): os.wait()
    with contextlib.suppress(OSError), open("other", "ab", 0) as f:
        while f.write(b"1" * 65536): pass
    with wharf.open("db") as db:
        with contextlib.suppress(wharf.NoSpaceError): os.environ.get("COMPACT", "1") == "1" and db.compact()
        try: db.update(lambda x: x.erase_range(x.find_table("t8"), b"000010000", b"000035000"))
        except wharf.NoSpaceError as e: print("turn", turn, free, e); break
P
) || cannot "the set-up failed"
[[ $said ]] && wrong "$said"; right "every erase succeeded"
