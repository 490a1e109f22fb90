#!/usr/bin/env bash
# A program of 0.1.0 makes 200 commits and crashes. -shm is lost, and the log is cut in the middle of those commits.
# Right: salvage rescues every row, or reports a loss. CONTROL=1 leaves the log whole.
source "$(dirname "$0")/../lib.sh"
source "$support/upgrade/releases.bash"
release 6de8f10
old_python -c '
import os, wharf
db = wharf.open("db")
table = db.table("t")
for n in range(200): db.update(lambda txn: txn.put(table, b"%06d" % n, b"value of row %06d" % n))
os._exit(0)' || cannot "the set-up failed"
rm db-shm
at=$(grep -abo -m 1 "value of row 000100" db-log | head -n 1 | cut -d : -f 1)
[[ $at ]] || cannot "the row is not in the log"
[[ ${CONTROL:-} == 1 ]] || truncate -s $((at / 4096 * 4096)) db-log
"$wharf" salvage db rescued >/dev/null 2>&1 || right "salvage reports a loss"
rows=$("$wharf" scan rescued t --count)
((rows == 200)) && right "all rows were rescued"
wrong "salvage reports no loss, and gives $rows of 200 rows"
