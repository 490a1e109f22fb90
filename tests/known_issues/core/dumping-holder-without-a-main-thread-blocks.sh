#!/usr/bin/env bash
# A program's main thread has ended with pthread_exit. A worker thread aborts inside an exclusive transaction, and 1.2 GB of core is dumped.
# Right: another process commits within 0.5 s. CONTROL=1 keeps the main thread. MANY_GROUPS=1 keeps it too, but has 3,000 groups (as root).
source "$(dirname "$0")/../lib.sh"
[[ $(</proc/sys/kernel/core_pattern) != *[\|/@]* ]] || cannot "core dumps do not go to the current folder here"
[[ $(ulimit -Hc) == unlimited ]] || cannot "core dumps are limited here"
timeout 120 python3 - <<'PY'
import ctypes, mmap, os, resource, sys, threading, time, wharf
db = wharf.open("db", timeout=60)
table, crashed = db.table("t"), mmap.mmap(-1, 1)
def crash():
    time.sleep(0.2)
    with wharf.open("db") as own, own.begin_exclusive():
        crashed[0] = 1
        os.abort()
if os.fork() == 0:
    resource.setrlimit(resource.RLIMIT_CORE, (-1, -1))
    cache = b"x" * 1_200_000_000
    if os.environ.get("MANY_GROUPS"): os.setgroups(range(1_000_000, 1_003_000))
    threading.Thread(target=crash).start()
    if not os.environ.get("MANY_GROUPS") and os.environ.get("CONTROL") != "1": ctypes.CDLL(None).pthread_exit(0)
    time.sleep(60)
while not crashed[0]: time.sleep(0.001)
start = time.monotonic()
db.update(lambda txn: txn.put(table, b"key", b"value"))
waited = time.monotonic() - start
os.wait()
print(f"a commit waited {waited:.2f} s for a holder that had crashed")
sys.exit(waited > 0.5)
PY
