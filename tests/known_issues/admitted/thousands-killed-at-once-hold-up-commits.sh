#!/usr/bin/env bash
# WORKERS (3000) idle processes have the database open, and are killed at once, while one more commits in a loop.
# Right: no commit takes half a second. CONTROL=1: the workers have not opened the database.
source "$(dirname "$0")/../lib.sh"
: "${WORKERS:=3000}"
(($(</proc/sys/kernel/pid_max) - $(cut -d/ -f2 /proc/loadavg | cut -d' ' -f1) > 3 * WORKERS + 8000)) || cannot "too few process ids are free"
(($(awk '/^MemAvailable/ { print $2 }' /proc/meminfo) > WORKERS * 6000)) || cannot "too little memory is free"
must put db t k v
timeout 200 python3 - "$WORKERS" <<'P'
import os, signal, sys, time, wharf
count = int(sys.argv[1])
ready, tell = os.pipe()
group = os.fork()
if group == 0:
    os.setpgid(0, 0)
    for _ in range(count):
        if os.fork() == 0:
            signal.alarm(180)
            db = None if os.environ.get("CONTROL") else wharf.open("db", timeout=60)
            db and db.snapshot().get(db.table("t"), b"k")
            os.write(tell, b".")
            signal.pause()
        os.read(ready, 1)
    os._exit(0)
os.waitpid(group, 0)
with wharf.open("db", timeout=60) as db:
    table = db.table("t")
    def slowest(seconds):
        end, longest = time.monotonic() + seconds, 0
        while (began := time.monotonic()) < end:
            db.update(lambda txn: txn.put(table, b"k", b"v"))
            longest = max(longest, time.monotonic() - began)
        return longest
    before = slowest(3)
    if os.fork() == 0:
        time.sleep(0.5)
        os.killpg(group, signal.SIGKILL)
        os._exit(0)
    after = slowest(10)
print(f"the slowest commit took {before:.2f} s before the kill, and {after:.2f} s after it")
sys.exit(77 if before > 0.25 else after > 0.5)
P
