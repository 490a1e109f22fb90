#!/usr/bin/env bash
# An older copy of db-shm is put back within 50 ms of a handle's last read, and of another's commit.
# Right: that handle's next read has the commit, or fails. CONTROL=1 waits 100 ms before it.
source "$(dirname "$0")/../lib.sh"
source "$here/common.bash"

saw=$(timeout 60 python3 - <<'PY'
import mmap, os, sys, time, wharf
for attempt in range(20):
    path = "db%d" % attempt
    writer, reader = wharf.open(path), wharf.open(path, read_only=True)
    table = writer.table("t")
    writer.update(lambda txn: txn.put(table, b"key", b"old"))
    with open(path + "-shm", "r+b") as file: shared = mmap.mmap(file.fileno(), 0)
    older = shared[:]
    time.sleep(0.06)
    reader.snapshot().close()
    writer.update(lambda txn: txn.put(table, b"key", b"new"))
    shared[:] = older
    if os.environ["CONTROL"] == "1": time.sleep(0.1)
    try:
        if reader.snapshot().get(table, b"key") == b"old":
            print("a read gave the row from before an acknowledged commit", flush=True)
            os._exit(1)
    except wharf.Error:
        pass
print("no read was stale in 20 tries", flush=True)
os._exit(0)
PY
) && right "$saw"
wrong "$(brief "${saw:-the set-up failed or hung}" 220)"
