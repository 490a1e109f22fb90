#!/usr/bin/env bash
# A checkpoint is paused as it begins a write. Another database is copied over the main file, and the checkpoint goes on.
# Right: the copy is sound. CONTROL=1 kills the paused process instead.
source "$(dirname "$0")/../lib.sh"
source "$here/common.bash"

build_pauser
python3 - <<'PYTHON' || cannot "the set-up failed"
import wharf
with wharf.open("other") as db:
    db.bulk_load(db.table("t"), ((b"%08d" % n, b"v" * 200) for n in range(50000)))
PYTHON
# A restored file has no free blocks among its pages.
{ "$wharf" backup other other.bak && "$wharf" restore dense other.bak; } &>said || cannot "$(brief "$(<said)")"
LD_PRELOAD=$work/pause.so PAUSE_AT='write:*/db' PAUSE_ONCE=committed python3 - <<'PYTHON' 2>/dev/null &
import os, wharf
db = wharf.open("db")
db.update(lambda txn: txn.put(txn.create_table("t"), b"k", b"w" * 50000))
os.mkdir("committed")
db.checkpoint()
PYTHON
writer=$!
pauses $writer || cannot "the checkpoint was not paused"
cp dense db
if triggered; then kill -CONT $writer && wait $writer; else end $writer; fi
cp db copy
said=$("$wharf" check copy 2>&1) && right "the copy is sound"
wrong "the copy is damaged: $(brief "$said")"
