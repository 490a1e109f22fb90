#!/usr/bin/env bash
# A restored spare gives an archive a base, which commits nothing. Then it is given its source's next increment.
# Right: it takes that, as it does until something is committed to it. CONTROL=1 only checks it.
source "$(dirname "$0")/../lib.sh"
must put db t k one
must backup db full
must put db t k two
must backup db next --since full
must restore spare full
point=$("$wharf" point spare)
if [[ ${CONTROL:-} == 1 ]]; then must check spare; else must archive base spare place; fi
[[ $("$wharf" point spare) == "$point" ]] || cannot "something was committed"
"$wharf" restore spare next >said 2>&1 || wrong "$(<said)"
right "it took the increment"
