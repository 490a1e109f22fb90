#!/usr/bin/env bash
# Eight jobs are stored by update_many, and each one's row is then watched from its own ticket. Nobody changes any.
# Right: no watch reports a change. CONTROL=1 stores them with a loop of update_deferred.
source "$(dirname "$0")/../lib.sh"

answers=$(python3 -c '
import os, subprocess, sys, wharf
with wharf.open("db") as db:
    jobs = db.table("jobs")
    put = lambda txn, n: txn.put(jobs, b"job%d" % n, b"queued")
    if os.environ.get("CONTROL"): tickets = [db.update_deferred(lambda txn: put(txn, n))[1] for n in range(8)]
    else: tickets = [ticket for _, ticket in db.update_many(put, range(8))]
    db.wait(tickets[-1])
    for n, ticket in enumerate(tickets):
        watch = [sys.argv[1], "watch", "db", "jobs", f"job{n}", "--after", str(ticket), "-n", "1", "--wait", "0.1"]
        said = subprocess.run(watch, capture_output=True, text=True)
        print("alarm" if said.stdout else "quiet" if "no change" in said.stderr else sys.exit(said.stderr))
' "$wharf") || cannot "the program failed"
alarms=$(grep -c alarm <<<"$answers")
((alarms == 0)) || wrong "$alarms of 8 watches reported a change"
right "no watch reported a change"
