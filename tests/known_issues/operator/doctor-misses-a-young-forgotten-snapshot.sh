#!/usr/bin/env bash
# A program forgets a snapshot, and goes on replacing rows for 15 s.
# Right: `wharf doctor` names the snapshot. CONTROL=1 waits for two minutes.
source "$(dirname "$0")/../lib.sh"
python3 - "$wharf" >said <<'PY' || cannot "the set-up failed"
import os, subprocess, sys, time, wharf
with wharf.open("db") as db:
    table = db.table("t")
    with db.snapshot():
        for _ in range(125 if os.environ.get("CONTROL") == "1" else 15):
            db.update(lambda txn: txn.put(table, b"k", os.urandom(3000)))
            time.sleep(1)
        subprocess.run([sys.argv[1], "doctor", "db"])
PY
grep -q "A snapshot has been open" said || wrong "it does not name the snapshot"
right "it names the snapshot"
