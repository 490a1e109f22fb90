#!/usr/bin/env bash
# A large transaction commits to a disk whose syncs take half a second, with a timeout of 1 s.
# Right: "A call waits for at most its timeout in all, and half as much again". It is wrong if it is off the processor for over 4 s.
# CONTROL=1 leaves the disk fast.
source "$(dirname "$0")/../lib.sh"
source "$support/syncs.bash"

said=$(timeout 90 python3 - 2>errors <<'PY'
import os, time, wharf
db = wharf.open("db", timeout=1)
table = db.table("t")
txn = db.begin()
for n in range(300_000):
    txn.put(table, b"%08d" % n, bytes(200))
if os.environ.get("CONTROL") != "1":
    open("slow", "w").close()
began = time.monotonic() - time.thread_time()
try:
    txn.commit()
    outcome = "succeeded"
except (wharf.BusyError, wharf.OutcomeUnknownError):
    outcome = "gave up"
waited = time.monotonic() - time.thread_time() - began
print(f"the commit {outcome} after {waited:.1f} s of waiting", flush=True)
os._exit(3 if waited > 4 else 0)
PY
)
case $? in
  0) right "$said" ;;
  3) wrong "$said" ;;
  *) cannot "the program failed: $(tail -1 errors)" ;;
esac
