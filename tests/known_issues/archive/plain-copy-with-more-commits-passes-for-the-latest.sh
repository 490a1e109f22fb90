#!/usr/bin/env bash
# A closed database is copied with cp before it is first archived, and the copy takes 20 commits. The live one then makes
# and archives 3. Last, one `wharf archive base` of the idle copy goes to the same place.
# Right: a restore with no --until is refused or gives the live rows, and pruning keeps them. With CONTROL=1 the copy takes 1 commit.
source "$(dirname "$0")/../lib.sh"
must() { "$wharf" "$@" >said 2>&1 || cannot "$(<said)"; }
commits=20
[[ ${CONTROL:-} == 1 ]] && commits=1
must put db t k first
cp db copy
for ((n = 0; n < commits; n++)); do must put copy t k "copy $n"; done
must archive base db place
for n in 1 2 3; do must put db t k "live $n"; done
must archive base db place
point=$("$wharf" point db)
must archive base copy place
latest=refused
"$wharf" restore out --archive place >said 2>&1 && latest=$("$wharf" get out t k)
must archive prune place --keep 0s
"$wharf" restore kept --archive place --until "$point" >said 2>&1 || wrong "the latest was '$latest', and pruning removed the live history"
[[ $latest == refused || $latest == "live 3" ]] && right "the latest was '$latest', and the live history stays"
wrong "the latest was '$latest'"
