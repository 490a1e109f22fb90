#!/usr/bin/env bash
# An old primary returns and steps down. The operator ends the cluster, restores that host's last commit in place, and archives it.
# 0.7.1 then gives those rows as the latest. CONTROL=1 commits once first.
source "$(dirname "$0")/../lib.sh"
source "$support/archive/failover.bash"
fail_over CONT
host a 0; await grep parted a.said; sleep 2; stop b; stop a
must restore a/db --replace --archive place --until "$("$wharf" point a/db --local)"
"$wharf-relay" a/db --archive place --archive-every 0.3s 2>>a.said & sleep 3
[[ ${CONTROL:-} == 1 ]] && put a a-only
"$wharf" restore out --archive place >said 2>&1 || wrong "$(<said)"
[[ $("$wharf" get out t k) == a-only ]] && right "it has the live rows"
wrong "it has other rows"
