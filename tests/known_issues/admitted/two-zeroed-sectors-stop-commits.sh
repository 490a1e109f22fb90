#!/usr/bin/env bash
# Each 8 KiB of a new database's first checkpoint is zeroed in turn, and put right again, around a commit that reads none of it.
# Right: each commit is confirmed. CONTROL=1 zeroes 4 KiB at a time.
source "$(dirname "$0")/../lib.sh"
source "$here/common.bash"

saw=$(python3 - <<'PYTHON'
import os, wharf
db = wharf.open("db", timeout=2)
rows, other = db.table("t"), db.table("other")
db.update(lambda txn: [txn.put(rows, b"%04d" % row, os.urandom(100)) for row in range(500)])
db.checkpoint()
file = os.open("db", os.O_RDWR)
sound, size = os.pread(file, 1 << 20, 0), 4096 if os.environ["CONTROL"] == "1" else 8192
for offset in range(4096, len(sound) - size, 4096):
    txn = db.begin()
    txn.put(other, b"k", b"%d" % offset)
    os.pwrite(file, bytes(size), offset)
    try:
        txn.commit()
    except wharf.Error as error:
        print(f"zeros at {offset}: {error}", flush=True)
        os._exit(0)
    os.pwrite(file, sound[offset : offset + size], offset)
print("confirmed")
PYTHON
) || cannot "the set-up failed"
[[ $saw == confirmed ]] && right "each commit was confirmed"
wrong "$(brief "$saw")"
