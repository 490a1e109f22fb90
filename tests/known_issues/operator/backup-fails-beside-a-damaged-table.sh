#!/usr/bin/env bash
# One page of one table is damaged. Right: a backup is made, and restores the other table. CONTROL=1 has no damage.
source "$(dirname "$0")/../lib.sh"
wharf=${wharf:?}
{ "$wharf" put db sound key kept && "$wharf" put db damaged key '<the damage is here>'; } || cannot "no database"
"$wharf" compact db >/dev/null || cannot "no compaction"
[[ ${CONTROL:-} == 1 ]] || LC_ALL=C sed -i 's/damage is here/DAMAGE is here/g' db
[[ $("$wharf" get db sound key) == kept ]] || cannot "the other table was damaged too"
said=$("$wharf" backup db backup 2>&1) || wrong "the backup fails: $said"
"$wharf" restore restored backup >/dev/null && [[ $("$wharf" get restored sound key) == kept ]] && right "the other table is restored"
wrong "the backup does not restore"
