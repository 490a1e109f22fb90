#!/usr/bin/env bash
# The clock is put back by two days just before a row is erased, and the guide's steps to expire it follow three days later.
# Right: the archive no longer has the row. CONTROL=1 keeps the clock.
source "$(dirname "$0")/../lib.sh"
source "$support/archive/clock.bash"
wrong_clock +2d; start_archiver; put secret; point=$("$wharf" point db)
clock +0; put erased; must compact db
clock +3d
"${on[@]}" "$wharf" archive base db ar || cannot "no base"
stop_archiver
"${on[@]}" "$wharf" archive prune ar --keep 0s || cannot "no pruning"
"$wharf" restore out --archive ar --until "$point" && wrong "the erased row can still be restored"
right "it is gone"
