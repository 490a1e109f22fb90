#!/usr/bin/env bash
# A size is written with a leading zero. Right: 010MB means what 10MB does. CONTROL=1 leaves the zero out.
source "$(dirname "$0")/../lib.sh"
[[ ${CONTROL:-} == 1 ]] && size=10MB || size=010MB
"$wharf" put db t k v || cannot "the set-up failed"
kept() { "$wharf" feed enable db t --keep-size "$1" >/dev/null && "$wharf" feed status db | grep ^size; }
expected=$(kept 10MB) || cannot "the status shows no limit"
[[ $(kept $size) == "$expected" ]] || wrong "$size gave: $(kept $size)"
right "$size means 10MB"
