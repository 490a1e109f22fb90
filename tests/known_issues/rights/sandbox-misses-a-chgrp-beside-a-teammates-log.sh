#!/bin/bash
# A teammate made the log, and has closed. The owner's service runs in a user namespace that does not map the team. The main
# file is given to another group. Right: the old group cannot read the next commit, or that is refused. CONTROL=1 uses no namespace.
source "$(dirname "$0")/../lib.sh"
source "$support/users.bash"
source "$here/worker.bash"
box=(unshare -Ur); [[ ${CONTROL:-} ]] && box=()
as $alice unshare -Ur true || cannot "no user namespaces"
install -d -m 2775 -o $alice -g $team data
as $alice "$wharf" put data/db t k v >/dev/null && chmod 660 data/db || cannot "no database"
start_worker $bob data/db
as $alice "${box[@]}" timeout 60 python3 -c '
import os, time, wharf
def meet(mine, theirs):
    open(mine, "w")
    while not os.path.exists(theirs): time.sleep(0.02)
with wharf.open("data/db") as db:
    t = db.table("t")
    meet("data/joined", "data/changed")
    try: db.update(lambda txn: txn.put(t, b"k", b"a-secret-row"))
    except wharf.Error: pass
    meet("data/committed", "data/looked")' &
service=$!
await() { timeout 20 sh -c 'until [ -e "$0" ]; do sleep 0.02; done' "$1" || cannot "the service is stuck"; }
await data/joined
stop_worker $bob
chgrp 61999 data/db && sleep 2 && touch data/changed
await data/committed
as $bob grep -q a-secret-row data/db-commits; status=$?
touch data/looked
wait $service
((status == 0)) && wrong "a member of the old group read a row that was committed after the chgrp"
right "the row did not reach the old group"
