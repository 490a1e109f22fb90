#!/usr/bin/env bash
# An archive has a sound base, then a gap, and then a base in which a part has gone bad. It is pruned.
# Right: pruning first reads the base that it keeps, so it does not give up the only sound one, or at least it fails.
# CONTROL=1 leaves no gap.
source "$(dirname "$0")/../lib.sh"
source "$here/archiver.bash"
"$wharf" put db t k 1 && "$wharf" archive base db place >/dev/null 2>&1 || cannot "no first base"
older=$(ls place/pages)
[[ ${CONTROL:-} == 1 ]] || "$wharf" archive forget db # the quickest way to a gap
"$wharf" put db t k 2 && "$wharf" archive base db place >/dev/null 2>&1 || cannot "no second base"
truncate -s -1 "$(find place/pages -type f | grep -v "$older" | head -1)"
sleep 1.1
"$wharf" archive prune place --keep 1s >said 2>&1 || right "pruning failed: $(cat said)"
"$wharf" archive verify place 2>&1 | grep -q 'restorable  from' || wrong "pruning exited with 0 and $(cat said); now nothing can be restored"
right "a sound base is left"
