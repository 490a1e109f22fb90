#!/usr/bin/env bash
# A program commits and forks. The child closes its handle, and only then does the parent leave by _exit, as daemon(3) may.
# Right: the main file alone is whole, or that close said that it is not. CONTROL=1 has the parent leave first.
# USED=1 has the child read before it closes.
source "$(dirname "$0")/../lib.sh"

said=$(timeout 50 python3 - <<'PY'
import os, time, wharf
db = wharf.open("db")
db.update(lambda txn: txn.put(txn.create_table("t"), b"k", b"v"))
parent, parent_first = os.getpid(), os.environ.get("CONTROL") == "1"
if os.fork() != 0:
    if not parent_first: os.wait()
    os._exit(0)
while parent_first and os.getppid() == parent: time.sleep(0.01)
if os.environ.get("USED") == "1":
    with db.snapshot(): pass
try: db.close()
except wharf.Error: print("told", flush=True)
os._exit(0)
PY
) || cannot "the set-up failed"
[[ $said == told ]] && right "the close said that the log stays"
cp db copy
[[ $("$wharf" get copy t k 2>&1) == v ]] || wrong "the child's close succeeded, and the main file still needs its log"
right "the main file is whole"
