#!/usr/bin/env bash
# One process watches a key. Another commits two transactions by update_many: one raises an alarm under that key, and the next clears it.
# Right: the watcher is told, since no change is missed, "not even one that a later commit undid".
# CONTROL=1 uses the loop of update_deferred that update_many is said to equal.
source "$(dirname "$0")/../lib.sh"
timeout 80 python3 - <<'PYTHON' >said 2>&1
import subprocess, sys, wharf
writer = """
import os, wharf
with wharf.open("db") as db:
    table = db.table("t")
    def body(txn, value): txn.put(table, b"alarm", value)
    if os.environ.get("CONTROL") == "1": done = [db.update_deferred(lambda txn: body(txn, value)) for value in (b"on", b"off")]
    else: done = db.update_many(body, [b"on", b"off"])
    db.wait(done[-1][1])
    assert db.point_of(done[0][1]) != db.point_of(done[1][1])  # they are two commits
"""
db = wharf.open("db")
table = db.table("t")
db.update(lambda txn: txn.put(table, b"alarm", b"off"))
missed = 0
for _ in range(5):
    with db.snapshot() as snapshot: seen = snapshot.position()
    subprocess.run([sys.executable, "-c", writer], check=True)
    kind, position = db.wait_for_change(table, seen, prefix=b"alarm", timeout=0.3)
    missed += kind is None
print(f"the watcher missed {missed} of 5 alarms")
sys.exit(3 if missed else 0)
PYTHON
case $? in 0) right "$(tail -1 said)" ;; 3) wrong "$(tail -1 said)" ;; *) cannot "$(tail -1 said)" ;; esac
