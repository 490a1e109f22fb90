#!/bin/bash
# A teammate's short job happens to be the first opener, and has long closed. The owner's service goes on, and the owner
# lets a third user read the main file. The manual says that this user may now read the database, and that the change reaches
# the log before the next commit is confirmed, or that the commit is refused. Instead commits are confirmed and the
# reader stays locked out for as long as the service runs. CONTROL=1 lets the owner open first.
source "$(dirname "$0")/../lib.sh"
source "$support/users.bash"
source "$here/worker.bash"
install -d -m 2775 -o $alice -g $team data
as $alice "$wharf" put data/db t k v >/dev/null && chmod 660 data/db || cannot "no database"
order="$bob $alice"; [[ ${CONTROL:-} ]] && order="$alice $bob"
for user in $order; do start_worker $user data/db; done
stop_worker $bob
as $alice chmod o+r data/db
sleep 4
answer=$(setpriv --reuid 61003 --regid 61003 --clear-groups "$wharf" get data/db t k 2>&1); status=$?
last=$(tail -1 $alice.out)
stop_worker $alice
((status == 0)) && right "the new reader read the row"
[[ $last == confirmed ]] || right "the owner was told: $last"
wrong "commits are confirmed, and 4 s after the chmod the new reader gets status $status: $answer"
