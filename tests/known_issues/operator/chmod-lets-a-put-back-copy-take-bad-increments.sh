#!/usr/bin/env bash
# After a closed copy is put back, an increment on a backup of the lost history is refused, or else restores rightly.
# That holds also after a later chmod of the closed file. CONTROL=1 leaves the chmod out.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib.sh"
wharf=${wharf:?}
mkdir full increments
big=$(printf '%020000d' 1)
"$wharf" put db kept row "$big" || cannot "put failed"
"$wharf" put db other row 1
sleep 0.1
cp db copy
"$wharf" put db kept row "lost$big"
"$wharf" backup db full/monday >/dev/null || cannot "backup failed"
sleep 0.2
cp copy db
"$wharf" put db other row 2
sleep 0.1
[[ ${CONTROL:-} == 1 ]] || chmod 600 db
"$wharf" put db other row 3
"$wharf" backup db increments/tuesday --since full/monday >/dev/null
status=$?
((status == 2)) && right "the increment was refused"
((status == 0)) || cannot "backup ended with $status"
said=$("$wharf" restore new full/monday increments/tuesday 2>&1) || wrong "the increment succeeded and does not restore: $said"
cmp -s <("$wharf" scan new kept) <("$wharf" scan db kept) || wrong "the restore holds lost rows"
right "the increment restores"
