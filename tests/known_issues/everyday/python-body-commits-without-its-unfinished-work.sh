#!/usr/bin/env bash
# A Python body makes a debit, and leaves the credit to work that is never done.
# Right: it is refused, or both are stored. CONTROL=1 makes the credit at once.
source "$(dirname "$0")/../lib.sh"

halves=$(timeout 50 python3 - 2>errors <<'PY'
import contextlib, os, queue, threading, wharf
db = wharf.open("db")
table = db.table("t")
jobs, has_returned = queue.SimpleQueue(), threading.Event()
threading.Thread(target=lambda: has_returned.wait() and credit(jobs.get()), daemon=True).start()

def credit(txn):
    txn.put(table, b"credit", b"1")

def unused_generator(txn):
    steps = (credit(txn) for _ in range(1))

def body(txn, leave):
    txn.put(table, b"debit", b"1")
    credit(txn) if os.environ.get("CONTROL") == "1" else leave(txn)

halves = []
for name, leave in [("a generator that is kept and then dropped", unused_generator), ("an older thread's queue", jobs.put)]:
    with contextlib.suppress(TypeError):
        db.update(lambda txn: body(txn, leave))
    with db.begin() as txn:
        if txn.get(table, b"debit") != txn.get(table, b"credit"):
            halves.append(name)
        txn.erase(table, b"debit")
        txn.erase(table, b"credit")
print(", ".join(halves))
PY
) || cannot "the program failed: $(tail -1 errors)"
[[ -z $halves ]] || wrong "only the debit was stored beside $halves"
right "each stored both writes or neither"
