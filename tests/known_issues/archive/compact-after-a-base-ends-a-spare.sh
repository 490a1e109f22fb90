#!/usr/bin/env bash
# A spare gives a base and is compacted, which commits nothing. Right: it takes an increment. CONTROL=1 does not compact.
source "$(dirname "$0")/../lib.sh"
must put db t k 1; must put db u k 1; must backup db full; must put db t k 2; must backup db inc --since full
must restore spare full; point=$("$wharf" point spare)
must archive base spare ar
[[ ${CONTROL:-} == 1 ]] || must compact spare
[[ $("$wharf" point spare) == "$point" ]] || cannot "it committed"
"$wharf" restore spare inc >said 2>&1 || wrong "$(<said)"
right "it took the increment"
