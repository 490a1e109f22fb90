#!/usr/bin/env bash
# An old primary archives again while its successor is down, so it has not stepped down. Right: the latest commit is the
# successor's. CONTROL=1 leaves that out.
source "$(dirname "$0")/../lib.sh"
source "$support/archive/failover.bash"
python3 -c 'import time, wharf; db = wharf.open("a/db"); time.sleep(60)' & # so that host has no cause to doubt its place
fail_over STOP
stop b
[[ ${CONTROL:-} == 1 ]] || must archive base a/db place
"$wharf" restore out --archive place >said 2>&1 || wrong "$(<said)"
[[ $("$wharf" get out t k) == b1 ]] && right "it has the successor's rows"
wrong "it has other rows"
