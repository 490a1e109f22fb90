#!/usr/bin/env bash
# A process is killed while it merges a large transaction. A backup cannot commit the rest of that work, since an exclusive transaction outlasts its timeout.
# Right: the next increment leaves out a table that has not changed. With CONTROL=1 nobody is killed.
source "$(dirname "$0")/../lib.sh"
timeout 90 python3 - <<'PY'
import os, signal, sys, wharf
with wharf.open("db") as db:
    cards = db.table("cards")
    db.bulk_load(cards, ((b"%06d" % number, b"old" * 60) for number in range(400_000)))
    db.bulk_load(db.table("kept"), ((b"%06d" % number, bytes(1000)) for number in range(100_000)))
    if not (writer := os.fork()):
        db.update(lambda txn: [txn.put(cards, b"%06d" % number, b"new") for number in range(0, 400_000, 2)])
        os._exit(0)
    while db.snapshot().get(cards, b"000000") != b"new":
        pass
    if os.environ.get("CONTROL") != "1":
        os.kill(writer, signal.SIGKILL)
    os.waitpid(writer, 0)
    with db.begin_exclusive(), wharf.open("db", timeout=0.5) as other:
        full = other.backup("full")
    pages = db.backup("next", since=full["next_since"])["pages"]
print(f"the increment stores {pages} pages, and its base {full['pages']}")
sys.exit(pages > full["pages"] / 2)
PY
