#!/usr/bin/env bash
# A restored spare begins an archive, and takes an increment. Right: it can add another base there. CONTROL=1 takes no increment.
source "$(dirname "$0")/../lib.sh"
must put db t k 1; must backup db full; must put db t k 2; must backup db inc --since full
must restore spare full; must archive base spare ar
[[ ${CONTROL:-} == 1 ]] || must restore spare inc
"$wharf" archive base spare ar >said 2>&1 || wrong "$(<said)"
right "the archive took it"
