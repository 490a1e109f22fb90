#!/usr/bin/env bash
# `wharf compact` has the database to itself, and is paused just as it shortens the file. A worker then opens it, and commits more than the log holds.
# Right: nobody waits for a paused process, so each commit succeeds within its timeout of 5 s.
source "$(dirname "$0")/../lib.sh"
source "$here/common.bash"

build_pauser
python3 - <<'PY' || wrong "the set-up failed"
import wharf
with wharf.open("db") as db:
    table = db.table("t")
    db.bulk_load(table, ((b"%08d" % n, b"v" * 200) for n in range(100000)))
    db.update(lambda txn: txn.erase_range(table))
PY
LD_PRELOAD=$work/pause.so PAUSE_AT=$(triggered && echo 'truncate:*/db') "$wharf" compact db &>said &
pauses $! 40 && state=paused || state=finished
saw=$(timeout 50 python3 - <<'PY'
import os, wharf
db = wharf.open("db", timeout=5)
table = db.table("t")
try:
    for n in range(1200):
        db.update(lambda txn: txn.put(table, b"k", os.urandom(500000)))
    print("success", flush=True)
except wharf.Error as error:
    print(error, flush=True)
os._exit(0)
PY
)
[[ $saw == success ]] && right "with compact $state, the commits succeeded"
wrong "with compact $state, a commit gave: $(brief "$saw")"
