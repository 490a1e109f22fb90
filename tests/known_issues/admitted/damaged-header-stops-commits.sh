#!/usr/bin/env bash
# The first sector of the main file is overwritten while a service runs. Right: its next commit is confirmed.
# CONTROL=1 overwrites the second sector, which holds nothing.
source "$(dirname "$0")/../lib.sh"
source "$here/common.bash"

saw=$(python3 - <<'PYTHON'
import os, wharf
db = wharf.open("db", timeout=2)
table = db.table("t")
os.pwrite(os.open("db", os.O_WRONLY), b"#" * 512, 512 if os.environ["CONTROL"] == "1" else 0)
try:
    db.update(lambda txn: txn.put(table, b"k", b"v"))
    print("confirmed", flush=True)
except wharf.Error as error:
    print(error, flush=True)
os._exit(0)
PYTHON
) || cannot "the set-up failed"
[[ $saw == confirmed ]] && right "the commit was confirmed"
wrong "$(brief "$saw")"
