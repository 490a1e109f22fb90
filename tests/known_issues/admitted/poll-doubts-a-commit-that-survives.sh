#!/usr/bin/env bash
# The sync of a deferred commit fails, and the disk then works again. Right: poll gives no error for a commit that survives.
# CONTROL=1 fails nothing.
source "$(dirname "$0")/../lib.sh"
source "$here/common.bash"
source "$support/syncs.bash"

saw=$(python3 - <<'PYTHON'
import os, time, wharf
with wharf.open("db") as db:
    table = db.table("t")
    for _ in range(20):  # since the first commits of a session wait for the disk
        db.update(lambda txn: txn.put(table, b"k", b"old"))
    open("sound" if os.environ["CONTROL"] == "1" else "failing", "w").close()
    _, ticket = db.update_deferred(lambda txn: txn.put(table, b"k", b"new"))
    try:
        while not db.poll(ticket):
            time.sleep(0.01)
        print("confirmed")
    except wharf.OutcomeUnknownError as error:
        print(error)
        os.remove("failing")
PYTHON
) || cannot "the set-up failed"
[[ $saw == confirmed ]] && right "the commit was confirmed"
[[ $("$wharf" get db t k) == new ]] || right "the commit was lost"
wrong "it survived, but poll said: $(brief "$saw")"
