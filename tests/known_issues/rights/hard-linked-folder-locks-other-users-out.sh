#!/bin/bash
# Someone copies a live database's folder with `cp -al`, which gives the door a second name. The manual says that another
# user can open the database while one member is not paused. Instead every such open gives `busy`, and so it does in all
# later sessions, since nobody knocks at, removes or replaces a door with two names. CONTROL=1 copies with `cp -a`.
source "$(dirname "$0")/../lib.sh"
source "$support/users.bash"
source "$here/worker.bash"
install -d -m 2775 -o $alice -g $team data
as $alice "$wharf" put data/db t k v >/dev/null && chmod 660 data/db || cannot "no database"
start_worker $alice data/db
as $bob "$wharf" put data/db t k before >/dev/null || cannot "the teammate cannot open it to begin with"
if [[ ${CONTROL:-} ]]; then cp -a data copy; else cp -al data copy; fi || cannot "no copy"
sleep 3
first=$(as $bob "$wharf" put data/db t k after 2>&1); first_status=$?
stop_worker $alice
rm -f copy/db* # only the door's second name is left
start_worker $alice data/db
second=$(as $bob "$wharf" put data/db t k later 2>&1); second_status=$?
stop_worker $alice
((first_status == 0 && second_status == 0)) && right "the teammate committed after the copy, and after a restart"
wrong "beside a running worker the teammate got status $first_status, and $second_status after a clean restart: ${second:-$first}"
