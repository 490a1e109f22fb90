#!/usr/bin/env bash
# Someone has a live database's log open, and the owner then makes the database private and commits a secret.
# Right: that descriptor does not show the secret. CONTROL=1 opens the log after the chmod.
source "$(dirname "$0")/../lib.sh"
source "$support/users.bash"
source "$support/admitted/common.bash"

{ "$wharf" put db t k v && chmod 644 db; } || cannot "the set-up failed"
saw=$(python3 - "$bob" <<'PYTHON'
import os, sys, wharf
with wharf.open("db") as db:
    table = db.table("t")
    if os.environ["CONTROL"] == "1":
        os.chmod("db", 0o600)
    db.update(lambda txn: txn.put(table, b"k", b"public"))
    os.seteuid(int(sys.argv[1]))
    log = open("db-commits" if os.access("db-commits", os.R_OK, effective_ids=True) else os.devnull, "rb")
    os.seteuid(0)
    os.chmod("db", 0o600)
    db.update(lambda txn: txn.put(table, b"new", b"the secret"))
    print(b"the secret" in log.read())
PYTHON
) || cannot "the set-up failed"
[[ $saw == False ]] && right "the secret is out of reach"
wrong "the descriptor shows a row that was committed after the chmod"
