#!/usr/bin/env bash
# A live main file is copied out of order, one part before a checkpoint and the rest after it, and the copy is put back over it. The service commits more, and closes.
# Right: those commits are refused, or their rows can be read afterwards. CONTROL=1 reads the header first.
source "$(dirname "$0")/../lib.sh"
source "$here/common.bash"

saw=$(python3 -W ignore - <<'PYTHON'
import contextlib, os, shutil, wharf
keys = [b"%06d" % n for n in range(5000)]
for sixteenths in range(15, 0, -1):  # which part is copied before the checkpoint
    shutil.rmtree("d", ignore_errors=True), os.mkdir("d")
    db = wharf.open("d/db")
    table = db.table("t")
    def fill(): db.update(lambda txn: [txn.put(table, key, os.urandom(200)) for key in keys])
    for _ in range(sixteenths % 3):
        fill(), db.checkpoint()
    fill()
    with open("d/db", "rb", buffering=0) as live, open("copy", "wb", buffering=0) as copy:
        offset = os.path.getsize("d/db") * sixteenths // 16 >> 17 << 17
        header, part = os.pread(live.fileno(), 4096, 0), os.pread(live.fileno(), 1 << 17, offset)
        db.checkpoint()
        copy.write(live.readall())
        os.pwrite(copy.fileno(), part, offset)
        if os.environ["CONTROL"] == "1": os.pwrite(copy.fileno(), header, 0)
    with db.snapshot() as snapshot: list(snapshot.scan(table))
    shutil.copyfile("copy", "d/db")
    confirmed = []
    with contextlib.suppress(wharf.Error), db:
        for key in keys[::100]:
            db.update(lambda txn: txn.put(table, key, b"new"))
            confirmed.append(key)
    if not confirmed: continue
    try:
        with wharf.open("d/db") as db, db.snapshot() as snapshot:
            assert all(snapshot.get(table, key) == b"new" for key in confirmed), "older values"
    except (wharf.Error, AssertionError) as error:
        print(len(confirmed), "commits were confirmed, and their rows give:", error)
        break
PYTHON
) || cannot "the set-up failed"
[[ -z $saw ]] && right "no confirmed row was lost"
wrong "$(brief "$saw")"
