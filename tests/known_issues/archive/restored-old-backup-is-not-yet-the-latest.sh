#!/usr/bin/env bash
# A backup from before the pruned period is restored over the database, which makes one commit before it is archived again.
# Right: a restore with no --until gives that commit. CONTROL=1 makes and archives another commit.
source "$(dirname "$0")/../lib.sh"
must() { "$wharf" "$@" >said 2>&1 || cannot "$(<said)"; }
must put db t k 0
must backup db old.bak
for n in 1 2 3 4 5; do must put db t k $n; done
must archive base db place
must restore db old.bak --replace
must put db t k new
must archive base db place
if [[ ${CONTROL:-} == 1 ]]; then
  must put db t other row
  must archive base db place
fi
"$wharf" restore out --archive place >said 2>&1 || wrong "$(<said)"
[[ $("$wharf" get out t k) == new ]] && right "the new history is the latest"
wrong "it has other rows"
