#!/usr/bin/env bash
# A standby has a database of about 50 MB on a disk of 240 MB, whose rest its kept log takes. It falls behind, and needs a copy of 40 MB of pages.
# Right: "a full disk takes the kept log back", so there is room for those twice over, and it catches up by itself.
# CONTROL=1 gives it a small --keep-log.
source "$(dirname "$0")/../lib.sh"
source "$support/hosts.bash"
((EUID == 0)) || cannot "run it as root"
mkdir b && mount -t tmpfs -o size=240m wharf-fault b 2>/dev/null || cannot "a tmpfs cannot be mounted here"
tidy() { umount -l "$work/b"; }
with_hosts <<'END'
from hosts import *
a, b = hosts("ab")
own = ("--keep-log", "1MB") if CONTROL else ()
must("put", a.db, "t", "k", "first")
fill(a.db, 36)
must("cluster", "init", a.db, "--lagging", "--key-out", "key")
a.start()
b.start(*own)
await_(lambda: a.is_well(1), "b follows")
free = lambda: shutil.disk_usage("b").free >> 20
for turn in range(40):
    fill(a.db, 5)
    must("put", a.db, "t", "k", turn)
    await_(lambda: b.has("k", str(turn)), "b keeps up")
    must("checkpoint", b.db)
    if free() < 30:
        break
b.stop()
a.stop()
a.start("--keep-log", "1MB")  # so that a short absence is enough
await_(lambda: a.status()["relay"] == "running", "the relay answers")
for turn in range(2):
    fill(a.db, 36)
    must("checkpoint", a.db)
must("put", a.db, "t", "k", "last")
b.start(*own)
if comes_true(lambda: b.has("k", "last"), 30):
    right(f"b has caught up, after {b.said().count('copied the database') - 1} more copy")
used = {name: os.stat("b/" + name).st_blocks >> 11 for name in ("db", "db-commits")}
wrong(f"b is still behind after 30 s and {a.said().count('sending')} tries, with {used} MB in use: {b.said().splitlines()[-1][21:].replace(os.getcwd(), '')}")
END
