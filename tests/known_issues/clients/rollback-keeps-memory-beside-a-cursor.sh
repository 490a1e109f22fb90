#!/usr/bin/env bash
# A transaction walks over 500 small rows that it has written. For each it takes a savepoint, puts 1 MB in another table, steps
# its cursor, and rolls back. The cursor never rests on a write that is undone.
# Right: as docs/api.md says, each rollback frees what it undoes. CONTROL=1 steps the cursor after the rollback.
source "$(dirname "$0")/../lib.sh"
grown=$(python3 - "${CONTROL:-0}" <<'PY'
import resource, sys, wharf
peak = lambda: resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10
with wharf.open("db") as db:
    jobs, results = db.table("jobs"), db.table("results")
    txn, value = db.begin(), bytes(1 << 20)
    for number in range(501):
        txn.put(jobs, b"%03d" % number, b"")
    cursor, before = txn.scan(jobs), peak()
    cursor.first()
    for _ in range(500):
        savepoint = txn.savepoint()
        txn.put(results, b"result", value)
        if sys.argv[1] != "1":
            cursor.next()
        txn.rollback_to(savepoint)
        if sys.argv[1] == "1":
            cursor.next()
    print(peak() - before)
    txn.rollback()
PY
) || cannot "the program failed"
((grown < 50)) && right "it grew by $grown MB"
wrong "it grew by $grown MB, all of it undone"
