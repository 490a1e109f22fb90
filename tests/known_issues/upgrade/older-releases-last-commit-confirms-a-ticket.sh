#!/usr/bin/env bash
# A closed copy is put back. 0.2.0 makes one commit to it, of the same size as a lost one, and is killed. Then this release opens it alone.
# Right: the lost commit's ticket is unknown. With CONTROL=1 this release makes that commit. OLD names a build folder of 0.2.0.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib.sh"
wharf=${wharf:?}
if [[ ! ${OLD:-} ]]; then
  source "${support:?}/upgrade/releases.bash"
  release 386f9cf
fi
older=${OLD:-${old:?}}/python
[[ -d $older ]] || cannot "0.2.0 has no Python package"
[[ ${CONTROL:-} == 1 ]] && older=$PYTHONPATH
commit='
import os, sys, wharf
db = wharf.open("db")
table = db.table("t")
ticket = db.update_deferred(lambda txn: txn.put(table, sys.argv[1].encode(), b"v"))[1]
db.wait(ticket)
print(ticket, flush=True)
db.close() if sys.argv[2] == "close" else os.kill(os.getpid(), 9)'
"$wharf" put db t first v && cp db copy
ticket=$(python3 -c "$commit" invoice1 close) || cannot "no ticket"
cp copy db
other=$(PYTHONPATH=$older python3 -c "$commit" invoice2 die)
[[ $other ]] || cannot "the second commit failed"
said=$(python3 -c '
import sys, wharf
with wharf.open("db") as db:
    with db.snapshot() as snap: assert snap.get(db.table("t"), b"invoice1") is None
    db.wait(int(sys.argv[1]))' "$ticket" 2>&1) && wrong "the ticket was confirmed, and its row is absent"
[[ $said == *OutcomeUnknown* ]] || cannot "$said"
right "the ticket is unknown"
